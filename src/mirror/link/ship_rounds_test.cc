#include "mirror/link/ship_rounds.h"

#include <gtest/gtest.h>

#include "core/runtime/scope.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

// It starts 1 ms into a round of 16 ms, the first in which the node would follow its commits.
class ShipRoundsTest : public testing::Test {
 protected:
  struct Log {
    Signal grew;
    bool has_enough = false;
    std::optional<int64_t> shipped_ms;
  };

  ShipRoundsTest() {
    clock_.Set({}, {.over_monotonic = 240ms - start_.time_since_epoch()}, /*agreed=*/true);
    for (int rounds = ShipRounds::kRoundsBeforeFollowing; rounds > 1; --rounds) {
      RunUntil(1ms - 16ms * (rounds - 1));
      Join(logs_[0], 8ms);
    }
    RunUntil(1ms);
  }

  void RunUntil(Duration time) { world_.RunFor(start_ + time - Now()); }
  void Join(Log& log, Duration commit_tick) { scope_.Spawn(Ship(log, commit_tick)); }
  void CommitAt(Duration time, Log& log) {
    RunUntil(time);
    log.grew.Notify();
  }

  Task<> Ship(Log& log, Duration commit_tick) {
    co_await rounds_.Await({16ms, commit_tick, log.grew, [&log] { return log.has_enough; }});
    log.shipped_ms = (Now() - start_) / 1ms;
  }

  sim::World world_{1};
  const Instant start_ = Now() + 240ms;
  Settings settings_;
  ClusterClock clock_{settings_};
  ShipRounds rounds_{clock_};
  std::array<Log, 3> logs_;
  Scope scope_;
};

TEST_F(ShipRoundsTest, AllLogsShipWithTheFirstCommitOfARound) {
  Join(logs_[0], 8ms);
  Join(logs_[1], 8ms);
  CommitAt(11ms, logs_[0]);
  EXPECT_EQ(rounds_.Present().tick_us, 0);
  CommitAt(19ms, logs_[0]);
  RunUntil(19100us);
  Join(logs_[2], 8ms);
  RunUntil(20ms);
  for (const Log& log : logs_) {
    EXPECT_EQ(log.shipped_ms, 19);
  }
  EXPECT_EQ(rounds_.Present().tick_us, 256'000);
}

TEST_F(ShipRoundsTest, ACommitIsAwaitedBrieflyAndOnlyOnANodeThatKeepsTicks) {
  Join(logs_[0], 8ms);
  RunUntil(23ms);
  Join(logs_[1], 0ms);
  RunUntil(40ms);
  EXPECT_EQ(logs_[0].shipped_ms, 22);
  EXPECT_EQ(logs_[1].shipped_ms, 32);
}

TEST_F(ShipRoundsTest, ANodeThatKeepsTicksOnlyNowAndThenAwaitsNoCommit) {
  Join(logs_[0], 0ms);
  RunUntil(17ms);
  Join(logs_[0], 8ms);
  RunUntil(40ms);
  EXPECT_EQ(logs_[0].shipped_ms, 32);
}

TEST_F(ShipRoundsTest, ALogWithEnoughGoesAloneOnAnEarlierTick) {
  Join(logs_[0], 0ms);
  Join(logs_[1], 0ms);
  logs_[0].has_enough = true;
  CommitAt(7ms, logs_[0]);
  RunUntil(20ms);
  EXPECT_EQ(logs_[0].shipped_ms, 10);
  EXPECT_EQ(logs_[1].shipped_ms, 16);
}

}  // namespace
}  // namespace harbor
