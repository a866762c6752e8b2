#include "cluster/members/placement/strains.h"

#include <gtest/gtest.h>

#include <random>
#include <ranges>
#include <set>

#include "cluster/members/placement/forecast.h"
#include "cluster/members/placement/former_owners.h"
#include "cluster/members/placement/move_pacing.h"

namespace harbor {
namespace {

class PlacingByLoad : public testing::Test {
 protected:
  static std::string NameOf(size_t machine, size_t place) {
    return fmt::format("{}-{}", machine, place);
  }

  void AddMachines(size_t count, size_t nodes, uint32_t cores, uint32_t speed = kUsual) {
    for (; count-- > 0; ++machines_) {
      for (size_t place = 0; place < nodes; ++place) {
        const std::string name = NameOf(machines_, place);
        view_.members[NodeIdOf(name)] = {
            .name = name, .address = fmt::format("host{}:{}", machines_, place), .up = true};
        map_.nodes[NodeIdOf(name)] = {machines_, 1000 * cores, 0, speed};
      }
    }
  }
  Member& member(size_t machine, size_t place) {
    return view_.members.at(NodeIdOf(NameOf(machine, place)));
  }

  void CreateLogs(uint32_t count) {
    view_.settings.logs = count;
    CarryOut(false);
  }
  void Publish() { view_.Merge({std::string(kLoadMapKey), PackMeta(map_), ++revision_}); }
  void WeighUnevenly(double sigma) {
    std::lognormal_distribution<> weight(-sigma * sigma / 2, sigma);
    map_.weights.resize(view_.settings.logs);
    for (uint32_t& one : map_.weights) {
      one = std::max<uint32_t>(20, std::lround(kUsual * weight(random_)));
    }
  }

  // Yields the number of moves.
  size_t CarryOut(bool balance) {
    size_t count = 0;
    for (auto plan = PlanMoves(view_, balance); !plan.empty(); plan = PlanMoves(view_, balance)) {
      for (const Move& move : plan) {
        view_.Merge({OwnerKey(move.log), PackMeta(Owner{move.to}), ++revision_});
      }
      count += plan.size();
      HARBOR_CHECK(count <= 2 * view_.settings.logs);
    }
    return count;
  }

  std::map<uint64_t, double> LoadsOfMachines() const {
    std::map<uint64_t, double> loads;
    for (uint32_t log = 0; log < view_.settings.logs; ++log) {
      loads[map_.nodes.at(view_.OwnerOf(LogId{log}).node).machine] +=
          map_.weights.empty() ? 1 : map_.weights[log];
    }
    return loads;
  }
  double MostOnAMachine() const {
    const std::map<uint64_t, double> loads = LoadsOfMachines();
    return std::ranges::max(std::views::values(loads));
  }
  // Of the load for each core, among the machines that have logs. Each node also holds blocks.
  double BusiestOverMean() const {
    std::map<uint64_t, double> power;
    std::map<uint64_t, double> loads = LoadsOfMachines();
    for (const auto& [id, cores] : map_.nodes) {
      if (!loads.contains(cores.machine)) continue;
      power[cores.machine] = 1.0 * cores.millicores * cores.speed;
      loads[cores.machine] += 0.4 * kUsual * view_.settings.logs / std::size(map_.nodes);
    }
    double busiest = 0;
    double all_load = 0;
    double all_power = 0;
    for (const auto& [machine, load] : loads) {
      busiest = std::max(busiest, load / power[machine]);
      all_load += load;
      all_power += power[machine];
    }
    return busiest / (all_load / all_power);
  }

  View view_;
  LoadMap map_;
  uint64_t machines_ = 0;
  MetaStore::Revision revision_ = 0;
  std::mt19937 random_{1};  // NOLINT(cert-msc51-cpp)
};

TEST_F(PlacingByLoad, NoMachineOfAPromotedSiteInheritsTwoMoreThanAnother) {
  AddMachines(100, 2, 3);
  CreateLogs(400);
  const View before = view_;
  for (const bool has_map : {false, true}) {
    view_ = before;
    if (has_map) Publish();
    for (size_t machine = 0; machine < 13; ++machine) {
      member(machine, 0).slow = member(machine, 1).slow = true;
    }
    EXPECT_EQ(CarryOut(false), 52);
    CarryOut(true);
    EXPECT_EQ(MostOnAMachine(), has_map ? 5 : 6);
  }
}

TEST_F(PlacingByLoad, EvensOutUnevenLogsOnUnevenMachines) {
  AddMachines(60, 2, 2);
  AddMachines(20, 2, 2, 70);
  AddMachines(10, 2, 2, 130);
  AddMachines(10, 4, 4);
  CreateLogs(440);
  WeighUnevenly(0.5);
  EXPECT_GT(BusiestOverMean(), 1.8);
  Publish();
  EXPECT_LT(CarryOut(true), 120);
  EXPECT_LT(BusiestOverMean(), 1.15);

  for (size_t machine = 0; machine < 10; ++machine) {
    member(machine, 0).up = member(machine, 1).up = false;
  }
  CarryOut(false);
  EXPECT_LT(BusiestOverMean(), 1.3);
  EXPECT_LT(CarryOut(true), 40);
  EXPECT_LT(BusiestOverMean(), 1.15);
}

TEST_F(PlacingByLoad, ALogThatFillsItsNodeGetsThatNodeToItself) {
  AddMachines(1, 4, 16);
  CreateLogs(8);
  map_.weights = {500, 50, 50, 50, 50, 50, 50, 50};
  Publish();
  const NodeId busy = view_.OwnerOf(LogId{0}).node;
  EXPECT_EQ(CarryOut(true), 1);
  for (uint32_t log = 0; log < 8; ++log) {
    EXPECT_EQ(view_.OwnerOf(LogId{log}).node == busy, log == 0);
  }
}

TEST_F(PlacingByLoad, ASmallGainMovesNothing) {
  AddMachines(10, 2, 2);
  CreateLogs(200);
  map_.weights.assign(200, kUsual);
  map_.weights[0] = 190;
  Publish();
  EXPECT_EQ(CarryOut(true), 0);
}

TEST_F(PlacingByLoad, AQuotaLimitsANode) {
  AddMachines(1, 3, 16);
  map_.nodes.begin()->second.quota = 300;
  CreateLogs(18);
  Publish();
  EXPECT_EQ(CarryOut(true), 4);
}

TEST_F(PlacingByLoad, TheRestOfAFailingMachineInheritsNothing) {
  AddMachines(20, 4, 4);
  CreateLogs(160);
  Publish();
  member(7, 0).up = false;
  const std::vector<Move> moves = PlanMoves(view_, false);
  ASSERT_EQ(moves.size(), 2);
  for (const Move& move : moves) {
    EXPECT_NE(map_.nodes.at(move.to).machine, 7);
  }
  CarryOut(false);
  EXPECT_EQ(CarryOut(true), 0);
}

TEST_F(PlacingByLoad, ANodeThatTheMapLacksGetsItsShare) {
  AddMachines(3, 1, 1);
  CreateLogs(12);
  Publish();
  AddMachines(1, 1, 1);
  EXPECT_EQ(CarryOut(true), 3);
}

TEST_F(PlacingByLoad, WeightsForAnotherCountOfLogsAreIgnored) {
  AddMachines(4, 1, 1);
  CreateLogs(8);
  map_.weights = {700, 20, 20, 20};
  Publish();
  EXPECT_EQ(CarryOut(true), 0);
}

// One move at a time, each from a new plan, as a cluster makes them.
TEST_F(PlacingByLoad, MovesComeToAnEndOnAnySite) {
  for (int site = 0; site < 200; ++site) {
    view_ = {};
    map_ = {};
    for (int kind = 0; kind < 3; ++kind) {
      AddMachines(1 + random_() % 4, 1 + random_() % 4, 1 + random_() % 6, 50 + random_() % 100);
    }
    CreateLogs(1 + random_() % 60);
    WeighUnevenly(site % 3 * 0.7);
    Publish();
    view_.members.begin()->second.slow = site % 2 == 0;
    CarryOut(false);
    size_t moves = 0;
    for (auto plan = PlanMoves(view_, true); !plan.empty(); plan = PlanMoves(view_, true)) {
      const Move move = plan[random_() % std::min<size_t>(plan.size(), 2)];
      ASSERT_NE(move.from, move.to);
      view_.Merge({OwnerKey(move.log), PackMeta(Owner{move.to}), ++revision_});
      ASSERT_LE(++moves, 2 * view_.settings.logs) << site;
    }
  }
}

TEST_F(PlacingByLoad, ForecastsWithTheCoresThatFitNodesCanUse) {
  AddMachines(4, 1, 8);
  CreateLogs(4);
  EXPECT_FALSE(ForecastLoad(view_, map_));
  map_.demand = 2200;
  Forecast forecast = ForecastLoad(view_, map_).value();
  EXPECT_EQ(forecast.usable_millicores, 4400);
  EXPECT_NEAR(forecast.busiest_percent, 50, 1);
  EXPECT_TRUE(forecast.HasCores());

  member(0, 0).up = false;
  forecast = ForecastLoad(view_, map_).value();
  EXPECT_EQ(forecast.usable_millicores, 3300);
  EXPECT_NEAR(forecast.busiest_percent, 100, 1);
  EXPECT_FALSE(forecast.HasCores());
}

// Owners keep to the moves that they have begun, which end in any order, and plan anew after each.
TEST_F(PlacingByLoad, MovesThatEndOutOfOrderSeldomMoveALogTwice) {
  AddMachines(10, 4, 4);
  CreateLogs(40);
  const View even = view_;
  size_t moves = 0;
  size_t repeats = 0;
  for (int trial = 0; trial < 200; ++trial) {
    view_ = even;
    std::map<uint64_t, uint32_t> speeds;
    for (auto& [id, cores] : map_.nodes) {
      cores.speed = speeds.try_emplace(cores.machine, 450 + random_() % 600).first->second;
    }
    WeighUnevenly(0.1);
    Publish();
    std::map<LogId, NodeId> begun;
    for (std::set<LogId> moved;; ++moves) {
      for (const Move& move : MovesToBegin(view_, PlanMoves(view_, /*balance=*/true))) {
        begun.try_emplace(move.log, move.to);
      }
      if (begun.empty()) break;
      const auto [log, heir] = *std::next(begun.begin(), random_() % std::ssize(begun));
      begun.erase(log);
      view_.Merge({OwnerKey(log), PackMeta(NextOwner(view_, log, heir, Epoch{}, 0)), ++revision_});
      if (!moved.insert(log).second) ++repeats;
    }
    EXPECT_TRUE(PlanMoves(view_, /*balance=*/true).empty());
  }
  EXPECT_GT(moves, 1000);
  EXPECT_LT(repeats, moves / 50) << "of " << moves;
}

TEST_F(PlacingByLoad, MovesWithinOneMachineBeginTogether) {
  AddMachines(1, 4, 32);
  CreateLogs(16);
  machines_ = 0;
  AddMachines(1, 8, 32);
  Publish();
  EXPECT_EQ(MovesToBegin(view_, PlanMoves(view_, /*balance=*/true)).size(), 8);
}

}  // namespace
}  // namespace harbor
