#include <gtest/gtest.h>

#include <ranges>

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
