#include <gtest/gtest.h>

#include <random>

#include "node/load/load_survey.h"
#include "node/load/map_pacing.h"

namespace harbor {
namespace {

// A keeper's rounds on four nodes of one core each, which have eight logs.
class LoadKeeping : public testing::Test {
 protected:
  static constexpr Duration kRound = 2s;
  static constexpr double kWritesOfACore = 50'000;

  LoadKeeping() {
    view_.settings.logs = 8;
    view_.settings.role = Role::kPrimary;
    for (const char* name : {"a", "b", "c", "d"}) {
      view_.members[NodeIdOf(name)] = {.name = name, .up = true};
      speeds_[NodeIdOf(name)] = 1000;
    }
    CarryOut();
  }

  size_t CarryOut() {
    const std::vector<Move> moves = PlanMoves(view_, true);
    for (const Move& move : moves) {
      ++revision_;
      view_.Merge({OwnerKey(move.log), PackMeta(Owner{move.to, Epoch(revision_)}), revision_});
    }
    return moves.size();
  }

  LoadReading Read(NodeId node) {
    LoadReading reading{Raw(node), {.millicores = 1000, .speed = speeds_[node]}};
    reading.power.stolen_percent = std::lround(stolen_[node] * noise_(random_));
    double offered = 1;
    for (uint32_t log = 0; log < view_.settings.logs; ++log) {
      if (view_.OwnerOf(LogId{log}).node == node) offered += rates_[log];
    }
    const double done =
        most_writes_.contains(node) ? std::min(most_writes_[node] / offered, 1.0) : 1;
    if (done < 1) reading.power.loop_percent = 100;
    const int64_t cpu_before_us = cpu_us_[node];
    for (uint32_t log = 0; log < view_.settings.logs; ++log) {
      const Owner owner = view_.OwnerOf(LogId{log});
      if (owner.node != node) continue;
      const double writes = rates_[log] * (kRound / 1s) * noise_(random_) * done;
      work_[log] += std::llround(writes);
      cpu_us_[node] += std::llround(1e6 * writes / kWritesOfACore * 1000 / speeds_[node]);
      reading.logs.push_back({LogId{log}, owner.epoch, work_[log], data_bytes_});
    }
    reading.cpu_us = cpu_us_[node];
    reading.power.busy_percent = overhead_ * (reading.cpu_us - cpu_before_us) / (kRound / 1us);
    return reading;
  }

  // Yields how many logs moved.
  size_t Run(Duration time) {
    size_t moves = 0;
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += kRound;
      for (const auto& [id, member] : view_.members) {
        if (member.up) survey_.Note(id, Read(id), now_);
      }
      const LoadMap published = LoadMapOf(view_);
      const LoadMap map = pacing_.Choose(
          view_, published, survey_.Draw(view_, published, survey_.OwnLoad(view_)),
          [this](LogId log) { return survey_.DataBytesOf(log); }, now_);
      if (map != published) {
        view_.Merge({std::string(kLoadMapKey), PackMeta(map), ++revision_});
        ++writes_;
      }
      if (logs_can_move_) moves += CarryOut();
    }
    return moves;
  }

  // Both logs of the node that has this one.
  void Heat(LogId hot, double rate, double others) {
    for (uint32_t log = 0; log < view_.settings.logs; ++log) {
      rates_[log] = view_.OwnerOf(LogId{log}).node == view_.OwnerOf(hot).node ? rate : others;
    }
  }

  View view_;
  std::array<double, 8> rates_{};
  std::map<NodeId, uint32_t> speeds_;
  std::uniform_real_distribution<> noise_{0.8, 1.2};
  std::map<NodeId, double> stolen_;
  std::map<NodeId, double> most_writes_;  // A second, for a cause that no other figure shows.
  uint32_t overhead_ = 100;
  uint64_t data_bytes_ = kMiB;
  size_t writes_ = 0;
  bool logs_can_move_ = true;

 private:
  LoadSurvey survey_;
  MapPacing pacing_;
  Instant now_ = Instant{} + 1h;
  std::array<uint64_t, 8> work_{};
  std::map<NodeId, int64_t> cpu_us_;
  MetaStore::Revision revision_ = 0;
  std::mt19937 random_{1};  // NOLINT(cert-msc51-cpp)
};

TEST_F(LoadKeeping, AnIdleSiteWritesItsMapOnce) {
  EXPECT_EQ(Run(1h), 0);
  EXPECT_LE(writes_, 2);
  EXPECT_EQ(LoadMapOf(view_).nodes.size(), 4);
  EXPECT_TRUE(LoadMapOf(view_).weights.empty());
}

TEST_F(LoadKeeping, NoiseMovesNothingOnABusySite) {
  rates_.fill(20'000);
  EXPECT_EQ(Run(1h), 0);
  EXPECT_LE(writes_, 70);
  EXPECT_NEAR(LoadMapOf(view_).demand.value(), 3200, 400);
}

TEST_F(LoadKeeping, AnUnevenLoadMovesNothingWhileAllHaveRoom) {
  Heat(LogId{0}, 6000, 1000);
  EXPECT_EQ(Run(1h), 0);
}

TEST_F(LoadKeeping, AnOverloadedNodeIsRelievedWithinSecondsAndOnlyOnce) {
  Heat(LogId{0}, 30'000, 2000);
  EXPECT_GT(Run(8s), 0);
  EXPECT_NE(view_.OwnerOf(LogId{0}).node, view_.OwnerOf(LogId{4}).node);
  EXPECT_EQ(Run(1h), 0);
}

TEST_F(LoadKeeping, WeightsStayWhileTheirMovesAreUnderWayButNotForEver) {
  rates_.fill(2000);
  Run(1min);
  logs_can_move_ = false;
  Heat(LogId{0}, 40'000, 2000);
  for (int round = 0; PlanMoves(view_, true).empty(); ++round) {
    ASSERT_LT(round, 10);
    Run(kRound);
  }
  const std::vector<uint32_t> weights = LoadMapOf(view_).weights;
  Heat(LogId{1}, 60'000, 2000);
  Run(8s);
  EXPECT_EQ(LoadMapOf(view_).weights, weights);
  Run(kRound);
  EXPECT_NE(LoadMapOf(view_).weights, weights);
}

TEST_F(LoadKeeping, ASlowMachineGetsLess) {
  rates_.fill(14'000);
  speeds_.begin()->second = 600;
  EXPECT_EQ(Run(1h), 1);
  EXPECT_EQ(LoadMapOf(view_).nodes.begin()->second.speed, 60);
}

TEST_F(LoadKeeping, AMachineThatIsSuddenlyStarvedShedsALogWithinTwoReadings) {
  rates_.fill(12'000);
  EXPECT_EQ(Run(5min), 0);
  stolen_[view_.members.begin()->first] = 65;
  EXPECT_GT(Run(2 * kRound), 0);
}

TEST_F(LoadKeeping, ANodeThatFallsBehindForNoKnownCauseShedsALogAndIsSeldomTriedAgain) {
  rates_.fill(15'000);
  EXPECT_EQ(Run(1min), 0);
  most_writes_[view_.members.begin()->first] = 20'000;
  EXPECT_EQ(Run(8s), 1);
  EXPECT_EQ(Run(2min), 0);
  EXPECT_LE(Run(1h), 24);
}

TEST_F(LoadKeeping, AnHeirHasTimeToCatchUpBeforeItCountsAsSlow) {
  rates_.fill(15'000);
  Run(1min);
  const LogId log{0};
  view_.members.at(view_.OwnerOf(log).node).up = false;
  CarryOut();
  most_writes_[view_.OwnerOf(log).node] = 40'000;
  EXPECT_EQ(Run(10s), 0);
  EXPECT_GT(Run(10s), 0);
}

TEST_F(LoadKeeping, NodesThatAllFallBehindKeepTheirLogs) {
  rates_.fill(15'000);
  Run(1min);
  for (const auto& [id, member] : view_.members) {
    most_writes_[id] = 20'000;
  }
  EXPECT_EQ(Run(1h), 0);
}

TEST_F(LoadKeeping, ABriefBurstMovesNothing) {
  Heat(LogId{0}, 2000, 2000);
  Run(1min);
  Heat(LogId{0}, 20'000, 2000);
  EXPECT_EQ(Run(4s), 0);
  Heat(LogId{0}, 2000, 2000);
  EXPECT_EQ(Run(1min), 0);
}

TEST_F(LoadKeeping, ALargeLogWaitsForAsLongAsItsHeirWouldTakeToWarm) {
  data_bytes_ = 1024 * 1024 * kMiB;
  Heat(LogId{0}, 30'000, 2000);
  EXPECT_EQ(Run(8min), 0);
  EXPECT_GT(Run(2min), 0);
}

TEST_F(LoadKeeping, ALoadThatFleesTheMovesIsChasedEverMoreSeldom) {
  const auto chase = [this](Duration time) {
    size_t rounds = 0;
    for (; time > 0s; time -= 10s) {
      if (Run(10s) == 0) continue;
      ++rounds;
      std::map<NodeId, int> counts;
      LogId crowded{};
      for (uint32_t log = 0; log < view_.settings.logs; ++log) {
        if (++counts[view_.OwnerOf(LogId{log}).node] == 2) crowded = LogId{log};
      }
      Heat(crowded, 30'000, 2000);
    }
    return rounds;
  };
  Heat(LogId{0}, 30'000, 2000);
  EXPECT_GT(chase(1h), 3);
  EXPECT_LE(chase(1h), 16);
}

TEST_F(LoadKeeping, NoiseFollowsStolenTimeThatLastsAndDoesNotFlicker) {
  const NodeId node = view_.members.begin()->first;
  const auto noise = [&] { return LoadMapOf(view_).nodes.at(node).noise; };
  Run(1min);
  stolen_[node] = 30;
  Run(2s);
  stolen_[node] = 0;
  Run(1min);
  EXPECT_EQ(noise(), 0);
  stolen_[node] = 14;
  Run(2min);
  EXPECT_EQ(noise(), 2);
  stolen_[node] = 10;
  const size_t writes = writes_;
  Run(1h);
  EXPECT_EQ(writes_, writes);
}

TEST_F(LoadKeeping, TheKernelsWorkForTheNodesCountsAgainstTheCores) {
  rates_.fill(11'000);
  Run(1min);
  EXPECT_TRUE(ForecastLoad(view_, LoadMapOf(view_)).value().HasCores());
  overhead_ = 200;
  Run(1min);
  EXPECT_FALSE(ForecastLoad(view_, LoadMapOf(view_)).value().HasCores());
}

TEST_F(LoadKeeping, ANodeThatIsDownKeepsItsCoresUntilItIsEvicted) {
  Run(10s);
  Member& node = view_.members.begin()->second;
  node.up = false;
  Run(10s);
  EXPECT_EQ(LoadMapOf(view_).nodes.size(), 4);
  node.duty = Duty::kEvicted;
  Run(10s);
  EXPECT_EQ(LoadMapOf(view_).nodes.size(), 3);
}

}  // namespace
}  // namespace harbor
