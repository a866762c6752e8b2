#include <gtest/gtest.h>

#include <ranges>

#include "storage/repair/lag_limit.h"
#include "testkit/fakes/repair_rig.h"

namespace harbor {
namespace {

constexpr Code kWide{10, 4};
// Extents and rates are a thousandth of their real sizes, so the times are real.
constexpr size_t kTableBytes = kMaxTableExtentBytes / 1024;
constexpr uint64_t kFloor = RepairOptions().floor_bytes_per_second / 1024;
constexpr double kUsualRate = 3 * kFloor;

// In the second that begins now.
double BytesReadInASecond(RepairRig& rig) {
  const uint64_t before = rig.Counters().bytes_read;
  rig.world.RunFor(1s);
  return static_cast<double>(rig.Counters().bytes_read - before);
}

TEST(Pacer, AnIdleClusterGoesFastUntilWritesBeginHoweverLongItsLink) {
  for (const Duration lag : {0ms, 45ms, 85ms}) {
    RepairRig rig(kWide, 15, {.floor_bytes_per_second = kFloor});
    rig.world.fabric().within_site.latency = 10ms;
    rig.Fill(600, kTableBytes, 0);
    rig.lag = lag;
    rig.Evict(rig.First());
    rig.world.RunFor(1s);
    EXPECT_GT(BytesReadInASecond(rig), 10 * kUsualRate);

    rig.KeepBusy();
    rig.world.RunFor(1s);
    // The only owner with work has the largest share that there is.
    EXPECT_NEAR(BytesReadInASecond(rig), 2.5 * kUsualRate, 0.5 * kUsualRate);
  }
}

TEST(Pacer, StaysAtTheFloorOnlyForLagThatItAdds) {
  RepairRig rig(kWide, 15, {.floor_bytes_per_second = kFloor});
  rig.Fill(600, kTableBytes, 0);
  rig.KeepBusy();
  rig.lag = 500ms;
  rig.Evict(rig.First());
  const auto times_floor_after = [&](Duration time) {
    rig.world.RunFor(time);
    const uint64_t before = rig.Counters().bytes_read;
    rig.world.RunFor(5s);
    return static_cast<double>(rig.Counters().bytes_read - before) / 5 / kFloor;
  };
  EXPECT_NEAR(times_floor_after(10s), 1, 0.3);
  EXPECT_GT(times_floor_after(10s), 3);
  rig.lag = 700ms;
  EXPECT_NEAR(times_floor_after(3s), 1, 0.3);
}

TEST(Pacer, IsNotHeldDownByLagThatKeepsCrossingTheTarget) {
  RepairRig rig(kWide, 15, {.floor_bytes_per_second = kFloor});
  rig.Fill(600, kTableBytes, 0);
  rig.KeepBusy();
  rig.Evict(rig.First());
  const auto times_floor_over = [&](int seconds) {
    double bytes = 0;
    for (int second = 0; second < seconds; ++second) {
      rig.lag = second % 2 == 0 ? 190ms : 120ms;
      bytes += BytesReadInASecond(rig);
    }
    return bytes / seconds / kFloor;
  };
  EXPECT_LT(times_floor_over(20), 2);
  times_floor_over(4);
  EXPECT_GT(times_floor_over(6), 3);
}

TEST(LagLimit, RisesOnlyForLagThatLastsAtTheFloorAndNotForLong) {
  LagLimit limit(150ms);
  Instant now{};
  const auto after = [&](Duration time, Duration lag, bool at_floor) {
    for (const Instant end = now + time; now < end;) {
      limit.Note(lag, at_floor, now += 200ms);
    }
    return limit.Get(now);
  };
  EXPECT_EQ(after(9s, 400ms, true), 150ms);
  EXPECT_EQ(after(12s, 400ms, false), 150ms);
  limit.BeginTrial();
  EXPECT_EQ(after(1s, 9s, true), 150ms);
  EXPECT_EQ(after(20s, 400ms, true), 500ms);
  EXPECT_EQ(limit.Get(now + LagLimit::kRaisedFor), 150ms);
  EXPECT_EQ(after(21s, 1min, true), 1min + 150ms);
}

// A log for each node. By chance, some lose twice as many copies as the mean.
TEST(Pacer, ABusyClusterReadsAtOneRateFromStartToEnd) {
  constexpr size_t kNodes = 200;
  constexpr size_t kLost = 5;
  constexpr size_t kTablesEach = 42;
  RepairRig rig(kWide, kNodes, {.floor_bytes_per_second = kFloor});
  std::vector<const RepairRig::OwnedLog*> logs;
  for (auto& [id, node] : rig.nodes | std::views::drop(kLost)) {
    logs.push_back(&rig.AddLog(node, kTablesEach, kTableBytes));
  }
  rig.KeepBusy();
  for (auto& [id, node] : rig.nodes | std::views::take(kLost)) {
    rig.Evict(node);
  }

  const Duration start = rig.world.elapsed();
  const double usual = kUsualRate * (kNodes - kLost);
  for (int second = 0; second < 5; ++second) {
    EXPECT_NEAR(BytesReadInASecond(rig) / usual, 1, 0.12) << "in second " << second;
  }
  const auto whole = [](const auto* log) { return log->repair->health().bytes_to_rebuild == 0; };
  while (!std::ranges::all_of(logs, whole) && rig.world.elapsed() - start < 30s) {
    rig.world.RunFor(100ms);
  }
  const double seconds = (rig.world.elapsed() - start) / 1.0s;
  const double overall = static_cast<double>(rig.Counters().bytes_read) / seconds / usual;
  EXPECT_GT(overall, 0.75);
}

}  // namespace
}  // namespace harbor
