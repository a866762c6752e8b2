#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

// Far too little for a commit to give up on its holder.
constexpr Duration kSlowSync = 60ms;

// One site under load, which counts where its appends go.
class Busy : public Scenario {
 public:
  Busy(Code code, size_t nodes, uint32_t logs, Duration write_gap = 20ms,
       size_t journal_bytes = 256 * kKiB)
      : Scenario(PlanOf(code, nodes, logs, journal_bytes)) {
    Await("every log", [this] {
      return std::ranges::all_of(this->logs(), [this](LogId log) { return primary().Owner(log); });
    });
    RunFor(3s);
    intercept = [this](const Message& message) {
      if (message.method == AppendBlocks::kMethod && message.reply == nullptr) Count(message);
      return Fate{};
    };
    clients().Start(write_gap);
    RunFor(3s);
  }

  sim::Drive& drive(size_t node) { return primary().nodes().at(node).machine.drive(); }
  void SetAllDisks(const std::function<Duration()>& sync_time) {
    for (Node& node : primary().nodes()) {
      node.machine.drive().sync_time = sync_time();
    }
  }

  std::set<size_t> Marked() {
    const View view = primary().view();
    std::set<size_t> marked;
    for (size_t i = 0; i < primary().nodes().size(); ++i) {
      if (view.Find(primary().nodes()[i].id())->slow) marked.insert(i);
    }
    return marked;
  }

  size_t AppendsTo(size_t node, StreamKind kind) {
    return appends_[{primary().nodes().at(node).name(), kind}];
  }
  size_t log_extents_opened() const { return opened_.size(); }
  void ResetCounts() {
    appends_.clear();
    opened_.clear();
  }

  void Finish() {
    SetAllDisks([] { return sim::Drive::kSyncTime; });
    Scenario::Finish();
  }

 private:
  static Plan PlanOf(Code code, size_t nodes, uint32_t logs, size_t journal_bytes) {
    Plan plan = QuietSite(code, nodes);
    plan.logs = logs;
    plan.large_value_bytes = 1000;
    plan.options.open_log.heartbeat_interval = 1s;
    plan.options.open_log.flush_interval = 5s;
    plan.options.blocks.journal_bytes = journal_bytes;
    return plan;
  }

  void Count(const Message& message) {
    const auto append = Unpack<AppendBlocks>(message.request);
    ++appends_[{message.to.name, append.copy.kind}];
    if (append.copy.kind == StreamKind::kLog && append.offset == 0) opened_.insert(append.copy);
  }

  std::map<std::pair<std::string, StreamKind>, size_t> appends_;
  std::set<CopyId> opened_;
};

struct Shape {
  Code code;
  size_t nodes;
  std::set<size_t> slow;
};

class SlowDisks : public testing::TestWithParam<Shape> {};
INSTANTIATE_TEST_SUITE_P(Shapes, SlowDisks,
                         testing::Values(Shape{{1, 2}, 4, {0}}, Shape{{1, 2}, 6, {1, 2}},
                                         Shape{{10, 4}, 18, {3}}, Shape{{10, 4}, 18, {3, 4}}));

TEST_P(SlowDisks, GetNoNewDataUntilTheyRecover) {
  const auto& [code, nodes, slow] = GetParam();
  Busy site(code, nodes, 6);
  EXPECT_TRUE(site.Marked().empty());
  for (const size_t node : slow) {
    site.drive(node).sync_time = kSlowSync;
  }
  site.RunFor(3s);
  EXPECT_EQ(site.Marked(), slow);

  site.ResetCounts();
  site.RunFor(30s);
  EXPECT_EQ(site.Marked(), slow);
  for (const size_t node : slow) {
    EXPECT_EQ(site.AppendsTo(node, StreamKind::kLog), 0);
    EXPECT_EQ(site.AppendsTo(node, StreamKind::kTable), 0);
    site.drive(node).sync_time = sim::Drive::kSyncTime;
  }
  site.Await("recovery", [&] { return site.Marked().empty(); });
  site.RunFor(10s);
  for (const size_t node : slow) {
    EXPECT_GT(site.AppendsTo(node, StreamKind::kTable), 0);
  }
  site.Finish();
}

TEST(SlowDisk, ThatCannotBeSparedIsNamedAndStillUsed) {
  Busy site({1, 2}, 3, 2);
  site.drive(0).sync_time = kSlowSync;
  site.RunFor(3s);
  site.ResetCounts();
  site.RunFor(10s);
  EXPECT_EQ(site.Marked(), std::set<size_t>{0});
  EXPECT_GT(site.AppendsTo(0, StreamKind::kLog), 100);
  EXPECT_LT(site.log_extents_opened(), 10);
  site.Finish();
}

TEST(SlowDisk, ThatIsQuickOnlyWhenIdleStaysAwayEverLonger) {
  Busy site({1, 2}, 4, 4, 100ms);
  std::vector<Duration> absences;
  for (int round = 0; round < 5; ++round) {
    site.drive(0).sync_time = kSlowSync;
    site.Await("the mark", [&] { return !site.Marked().empty(); });
    site.drive(0).sync_time = sim::Drive::kSyncTime;
    const Instant marked = Now();
    site.Await("the return", [&] { return site.Marked().empty(); });
    absences.push_back(Now() - marked);
  }
  EXPECT_LT(absences.front(), 12s);
  EXPECT_GT(absences.back(), 80s);
  site.Finish();
}

TEST(SlowDisk, IsNoneWhenAllAre) {
  Busy site({2, 2}, 8, 8);
  site.SetAllDisks([] { return kSlowSync; });
  for (int second = 0; second < 20; ++second) {
    site.RunFor(1s);
    ASSERT_TRUE(site.Marked().empty());
  }
  site.Finish();
}

struct Crowd {
  Code code;
  size_t nodes;
  uint32_t logs;
};

class OneSaturatedDisk : public testing::TestWithParam<Crowd> {};
INSTANTIATE_TEST_SUITE_P(Crowds, OneSaturatedDisk,
                         testing::Values(Crowd{{1, 2}, 20, 2}, Crowd{{1, 2}, 20, 20},
                                         Crowd{{10, 4}, 40, 4}));

// All nodes share it, so it is slow for all at the same times.
TEST_P(OneSaturatedDisk, ShunsNoNode) {
  const auto& [code, nodes, logs] = GetParam();
  Busy site(code, nodes, logs);
  std::set<size_t> marked;
  for (int burst = 0; burst < 4; ++burst) {
    for (int step = 0; step < 170; ++step) {
      const Duration time =
          step < 40 ? 100ms * site.rng().OneOf({1, 1, 2, 2, 3, 5, 10}) : sim::Drive::kSyncTime;
      site.SetAllDisks([time] { return time; });
      site.RunFor(100ms);
      marked.merge(site.Marked());
    }
  }
  EXPECT_EQ(marked, std::set<size_t>{});
  site.Finish();
}

TEST(SlowDisk, IsMarkedThoughItsFellowsAreIdle) {
  Busy site({1, 2}, 20, 1);
  size_t holder = 0;
  while (site.AppendsTo(holder, StreamKind::kLog) == 0) {
    ++holder;
  }
  site.drive(holder).sync_time = kSlowSync;
  site.RunFor(4s);
  EXPECT_EQ(site.Marked(), std::set{holder});
  site.Finish();
}

TEST(SlowDisk, IsMarkedThoughCommitsAreRare) {
  Plan plan = QuietSite({1, 2}, 5);
  plan.options.open_log.heartbeat_interval = 10s;
  Scenario site(plan);
  site.Write();
  const auto write_rarely = [&] {
    for (int write = 0; write < 10; ++write) {
      site.Write();
      site.RunFor(1650ms);
    }
  };
  write_rarely();
  Node& holder = *site.Holders(site.primary()).at(1);
  holder.machine.drive().sync_time = kSlowSync;
  write_rarely();
  EXPECT_TRUE(site.primary().view().Find(holder.id())->slow);
}

// Every 100 ms each disk draws a new speed, with a long tail.
Duration DrawSyncTime(sim::Rng& rng, Duration usual) {
  return usual * rng.OneOf({1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 4, 4, 8, 16});
}

void ExpectOnlyTheSlowDiskToBeMarked(size_t nodes) {
  Busy site({10, 4}, nodes, 2 * nodes, Duration(1s) / nodes);
  size_t false_alarms = 0;
  std::set<size_t> before;
  for (int step = 0; step < 300; ++step) {
    site.SetAllDisks([&] { return DrawSyncTime(site.rng(), 4ms); });
    if (step >= 200) site.drive(0).sync_time = DrawSyncTime(site.rng(), 2 * kSlowSync);
    site.RunFor(100ms);
    const std::set<size_t> marked = site.Marked();
    for (const size_t node : marked) {
      if (node != 0 && !before.contains(node)) ++false_alarms;
    }
    before = marked;
  }
  testing::Test::RecordProperty("false_alarms", static_cast<int>(false_alarms));
  EXPECT_TRUE(site.Marked().contains(0));
  EXPECT_LE(false_alarms, nodes / 50);
  site.Finish();
}

TEST(NoisyDisks, OnlyTheSlowOneIsMarked) { ExpectOnlyTheSlowDiskToBeMarked(24); }
TEST(NoisyDisks, DISABLED_OnlyTheSlowOneOfTwoHundredIsMarked) {
  ExpectOnlyTheSlowDiskToBeMarked(200);
}

TEST(NoisyDisks, LogsDoNotKeepMovingWhileAllAreOverloaded) {
  constexpr uint32_t kLogs = 32;
  Busy site({10, 4}, 18, kLogs);
  site.ResetCounts();
  for (int step = 0; step < 600; ++step) {
    site.SetAllDisks([&] { return DrawSyncTime(site.rng(), 50ms); });
    site.RunFor(100ms);
  }
  EXPECT_LT(site.log_extents_opened(), 12 * kLogs);
  site.Finish();
}

// A stripe needs three of the four, so the logs can only move from one suspect to another.
TEST(Overload, LogsDoNotKeepMovingBetweenSuspects) {
  constexpr uint32_t kLogs = 32;
  Busy site({1, 2}, 4, kLogs, 5ms);
  site.ResetCounts();
  for (size_t step = 0; step < 60; ++step) {
    site.SetAllDisks([] { return sim::Drive::kSyncTime; });
    site.drive(1 + step % 3).sync_time = 500ms;
    site.RunFor(500ms);
  }
  EXPECT_LT(site.log_extents_opened(), 12 * kLogs);
  site.Finish();
}

// Syncing every log's copies takes longer here than a commit may wait.
TEST(Overload, ManyLogsKeepTheirExtentsAndFlushLessUntilItEnds) {
  constexpr uint32_t kLogs = 128;
  Busy site({1, 2}, 4, kLogs, 20ms, 32 * kKiB);
  site.SetAllDisks([] { return 40ms; });
  site.ResetCounts();
  const uint64_t answered = site.clients().answered();
  site.RunFor(30s);
  EXPECT_GT(site.clients().answered() - answered, 1200);
  EXPECT_LT(site.log_extents_opened(), kLogs / 8);
  EXPECT_LT(site.AppendsTo(0, StreamKind::kTable), kLogs / 2);

  site.SetAllDisks([] { return sim::Drive::kSyncTime; });
  site.RunFor(10s);
  site.ResetCounts();
  site.RunFor(10s);
  EXPECT_GT(site.AppendsTo(0, StreamKind::kTable), kLogs / 2);
  site.Finish();
}

}  // namespace
}  // namespace harbor::simulate
