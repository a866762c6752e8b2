// Slow answers about the time, which must move neither the site's time nor a deadline.

#include <gtest/gtest.h>

#include "testkit/simulator/clocks_fixture.h"

namespace harbor::simulate {
namespace {

// A slow question puts the asker's estimate ahead, and a slow answer puts it behind.
enum class SlowLeg : uint8_t { kQuestion, kAnswer };

class SlowTime : public Clocks {
 public:
  explicit SlowTime(SlowLeg leg, Topology topology = Topology::kAlone)
      : Clocks(TwoLogs(topology)), leg_(leg) {}

  Node& first() { return *std::ranges::min_element(primary().nodes(), {}, &Node::id); }

  // Whichever node began the clock, the first keeps it after this.
  void MakeTheFirstTheRuler() {
    for (Node& node : primary().nodes()) {
      if (&node != &first()) primary().Boot(node);
      RunFor(8s);
    }
  }

  // For the askers whose names begin so. Their calls stall for 0.6 s, and are then still `late`.
  void Delay(const std::string& askers, Duration late) {
    intercept = [=, this, stall_ends = world().elapsed() + 600ms](const Message& message) {
      const bool is_answer = message.reply != nullptr;
      const bool is_slow = message.method == "node.clock" &&
                           is_answer == (leg_ == SlowLeg::kAnswer) &&
                           (is_answer ? message.to : message.from).name.starts_with(askers);
      return Fate{.delay = is_slow ? std::max<Duration>(stall_ends - world().elapsed(), late) : 0s};
    };
  }

  void BootTheOthersAndPauseTheRuler(Duration late) {
    MakeTheFirstTheRuler();
    for (Node& node : primary().nodes()) {
      if (&node != &first()) Stop(node, /*new_boot=*/true);
    }
    Delay("primary", late);
    primary().BootStopped();
    RunFor(10s);
    first().machine.Pause();
    RunFor(1s);
    intercept = nullptr;
  }

  // This stands for drift, which simulated clocks lack.
  static void MoveTheRuler(Site& site, Duration step) {
    for (Node& node : site.nodes()) {
      const auto entered = node.machine.Enter();
      ClusterClock& clock = node.core->cluster().clock();
      SteadyFix fix = clock.fix();
      fix.over_monotonic += step;
      if (fix.ruler == RulerId{}) clock.Set(clock.base(), fix, /*agreed=*/true);
    }
  }

  // By how much the site's time has moved once answers are quick again.
  int64_t ShiftMs(const std::function<void()>& faults) {
    const Duration before = SteadyOverTruth();
    faults();
    intercept = nullptr;
    RunFor(10s);
    return (SteadyOverTruth() - before) / 1ms;
  }

  // The log's time less the true time. A batch gets its time before it runs, so a reading is too
  // low by however long it waited. Every reading counts, and one must have been prompt.
  int64_t LogAheadMs(Site& site) {
    int64_t ahead_ms = std::numeric_limits<int64_t>::min();
    bool was_prompt = false;
    for (int readings = 0; readings < 10 && !was_prompt; ++readings) {
      const Duration asked = world().elapsed();
      Do(site, true, [&](Transaction& data) {
        ahead_ms = std::max<int64_t>(ahead_ms, data.time().now_ms - world().elapsed() / 1ms);
        was_prompt = world().elapsed() - asked < 1ms;
      });
      if (!was_prompt) RunFor(10ms);
    }
    EXPECT_TRUE(was_prompt);
    return ahead_ms;
  }

  int64_t AheadOfDateMs() {
    int64_t ahead_ms = 0;
    Do(primary(), true, [&](Transaction& data) { ahead_ms = data.time().ahead_of_date_ms; });
    return ahead_ms;
  }

  void ExpectPromotionNotToPutTheLogAhead(int64_t ahead_ms) {
    Stop(primary(), /*new_boot=*/false);
    intercept = nullptr;
    RunFor(5s);
    ASSERT_TRUE(Attempt(Operator(*this).Promote(dr(), false)).ok());
    const int64_t shift_ms = LogAheadMs(dr()) - ahead_ms;
    EXPECT_LE(shift_ms, 0);
    EXPECT_GE(shift_ms, -300);
  }

 private:
  Duration SteadyOverTruth() {
    Node& last = *std::ranges::max_element(primary().nodes(), {}, &Node::id);
    const auto entered = last.machine.Enter();
    return last.core->cluster().clock().FineSteady() - world().elapsed();
  }

  const SlowLeg leg_;
};

void ExpectUnmoved(int64_t shift_ms) {
  EXPECT_LE(shift_ms, 0);
  EXPECT_GT(shift_ms, -5);
}

class SlowClockCalls : public testing::TestWithParam<SlowLeg> {};

TEST_P(SlowClockCalls, DoNotMoveTheTimeWhenTheRulerRestartsOrBoots) {
  for (const bool new_boot : {false, true}) {
    for (const Duration late : {0ms, 40ms}) {
      SCOPED_TRACE(fmt::format("boot: {}, late by {} ms", new_boot, late / 1ms));
      SlowTime time(GetParam());
      time.MakeTheFirstTheRuler();
      ExpectUnmoved(time.ShiftMs([&] {
        for (int restarts = 0; restarts < 3; ++restarts) {
          time.Delay(time.first().name(), late);
          Clocks::Stop(time.first(), new_boot);
          time.primary().BootStopped();
          time.RunFor(10s);
        }
      }));
    }
  }
}

TEST_P(SlowClockCalls, DoNotMoveTheTimeWhenTheSiteRestarts) {
  SlowTime time(GetParam());
  ExpectUnmoved(time.ShiftMs([&] {
    time.Delay("primary", 300ms);
    time.Restart(time.primary(), /*new_boot=*/false);
    time.RunFor(10s);
  }));
}

TEST_P(SlowClockCalls, DoNotMoveTheTimeWhenOneRulerDiesAfterAnother) {
  SlowTime time(GetParam());
  time.MakeTheFirstTheRuler();
  std::map<NodeId, Node*> by_id;
  for (Node& node : time.primary().nodes())
    by_id[node.id()] = &node;
  ExpectUnmoved(time.ShiftMs([&] {
    time.Delay("primary", 300ms);
    for (Node* node : by_id | std::views::values | std::views::take(2)) {
      node->machine.Crash();
      time.RunFor(10s);
    }
  }));
}

// Entries' dates would go back, and so would those of deadlines.
TEST_P(SlowClockCalls, DoNotMoveALogsDate) {
  SlowTime time(GetParam());
  const int64_t before_ms = time.AheadOfDateMs();
  time.Delay("primary", 300ms);
  time.Restart(time.primary(), /*new_boot=*/false);
  for (int seconds = 0; seconds < 20; ++seconds) {
    if (seconds == 10) time.intercept = nullptr;
    EXPECT_EQ(time.AheadOfDateMs(), before_ms) << seconds;
    time.RunFor(1s);
  }
}

TEST_P(SlowClockCalls, DoNotPutAStandbyAheadOfItsSource) {
  for (const bool on_standby : {false, true}) {
    SlowTime time(GetParam(), Topology::kPair);
    const int64_t ahead_ms = time.LogAheadMs(time.primary());
    Site& site = on_standby ? time.dr() : time.primary();
    time.Delay(site.name(), 200ms);
    time.Restart(site, /*new_boot=*/false);
    time.RunFor(20s);
    time.ExpectPromotionNotToPutTheLogAhead(ahead_ms);
  }
}

// The others have booted, and have had only slow answers. Any time that they chose would be undone.
TEST_P(SlowClockCalls, ExpireNoKeyEarlyWhenTheOnlyNodeThatIsSureOfTheTimePauses) {
  for (const Duration pause : {10s, 60s}) {
    SlowTime time(GetParam());
    Site& site = time.primary();
    time.BootTheOthersAndPauseTheRuler(200ms);
    time.RunFor(pause);

    time.Do(site, true,
            [&](Transaction& data) { EXPECT_EQ(data.time().gaps.count(), pause > 30s ? 1 : 0); });
    const Duration due = time.world().elapsed() + 20s;
    time.SetFor(site, "lock", 20s);
    time.first().machine.Resume();
    time.RunFor(due - 20ms - time.world().elapsed());
    EXPECT_TRUE(time.Has(site, "lock")) << pause / 1s;
    time.RunFor(1s);
    EXPECT_FALSE(time.Has(site, "lock"));
  }
}

INSTANTIATE_TEST_SUITE_P(, SlowClockCalls, testing::Values(SlowLeg::kQuestion, SlowLeg::kAnswer));

TEST(ReturningRuler, PutsNoLogsTimeAhead) {
  SlowTime time(SlowLeg::kAnswer);
  time.BootTheOthersAndPauseTheRuler(12ms);
  time.RunFor(10s);
  const int64_t ahead_ms = time.LogAheadMs(time.primary());
  // The site's own time may step, but only by what the successor could not know.
  EXPECT_LE(time.ShiftMs([&] { time.first().machine.Resume(); }), 16);
  ExpectUnmoved(time.LogAheadMs(time.primary()) - ahead_ms);
}

// The two clocks may have drifted apart by 60 ms, but are compared anew.
TEST(ReturningRuler, SetsNoLogsTimeBackAfterALongPause) {
  SlowTime time(SlowLeg::kAnswer);
  time.BootTheOthersAndPauseTheRuler(0ms);
  time.RunFor(10min);
  const int64_t ahead_ms = time.LogAheadMs(time.primary());
  time.first().machine.Resume();
  time.RunFor(10s);
  ExpectUnmoved(time.LogAheadMs(time.primary()) - ahead_ms);
}

TEST(NewRuler, MakesNoStepBackThatAPromotionUndoes) {
  SlowTime time(SlowLeg::kAnswer, Topology::kPair);
  time.MakeTheFirstTheRuler();
  SlowTime::MoveTheRuler(time.primary(), -80ms);
  time.RunFor(5s);
  const int64_t ahead_ms = time.LogAheadMs(time.primary());
  time.RunFor(1s);
  time.ExpectPromotionNotToPutTheLogAhead(ahead_ms);
}

TEST(NewRuler, OfAStandbyDoesNotPutItAheadOfItsSource) {
  SlowTime time(SlowLeg::kAnswer, Topology::kPair);
  const int64_t ahead_ms = time.LogAheadMs(time.primary());
  time.RunFor(10s);
  SlowTime::MoveTheRuler(time.dr(), 80ms);
  time.RunFor(5s);
  time.ExpectPromotionNotToPutTheLogAhead(ahead_ms);
}

TEST(Gap, IsNotMeasuredByAPeersSlowFirstAnswers) {
  Clocks clocks;
  clocks.SetFor(clocks.primary(), "lock", 40s);
  const Duration due = clocks.world().elapsed() + 40s;
  Clocks::Stop(clocks.primary(), /*new_boot=*/true);
  clocks.RunFor(5s);
  clocks.intercept = [](const Scenario::Message& message) {
    const bool is_answer = message.from.site == "dr" && message.to.site == "primary";
    return Scenario::Fate{.delay = is_answer ? 400ms : 0ms};
  };
  clocks.primary().BootStopped();
  clocks.RunFor(10s);
  clocks.intercept = nullptr;
  clocks.RunFor(due + 100ms - clocks.world().elapsed());
  EXPECT_FALSE(clocks.Has(clocks.primary(), "lock"));
}

TEST(SteadyClock, OfAStandbyThatRunsFastDoesNotGainOnItsSource) {
  SlowTime time(SlowLeg::kQuestion, Topology::kPair);
  const int64_t ahead_ms = time.LogAheadMs(time.primary());
  for (int seconds = 0; seconds < 900; ++seconds) {
    time.RunFor(1s);
    SlowTime::MoveTheRuler(time.dr(), 80us);
  }
  time.ExpectPromotionNotToPutTheLogAhead(ahead_ms);
}

}  // namespace
}  // namespace harbor::simulate
