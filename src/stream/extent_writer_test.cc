#include "stream/extent_writer.h"

#include <gtest/gtest.h>

#include "stream/store_rig.h"

namespace harbor {
namespace {

// Whether an append commits although one holder stalls for three times the allowance.
bool OutlastsAStall(size_t other_suspects, Duration calm = 0s, bool marked_slow = false) {
  StoreRig rig({1, 2}, 12);
  const std::vector<NodeId> holders = PlaceInGroup(rig.cluster, 1);
  ExtentWriter writer(rig.cluster, NewExtent(rig.cluster, rig.ids, StreamKind::kLog, holders),
                      300ms);
  for (const auto& [id, node] : rig.nodes) {
    if (other_suspects == 0 || std::ranges::count(holders, id) > 0) continue;
    rig.cluster.Suspect(id);
    --other_suspects;
  }
  rig.world.RunFor(calm);
  rig.nodes.at(holders[0]).member.slow = marked_slow;
  rig.Mark(rig.nodes.at(holders[0]), true);
  sim::Machine& stalled = rig.nodes.at(holders[0]).machine;
  stalled.Pause();
  Loop::current->At(Now() + 900ms, [&stalled] { stalled.Resume(); });
  return rig.world.Run(writer.Append("entries"));
}

TEST(SlowHolder, IsLeftWhileFewNodesAreSlow) {
  EXPECT_FALSE(OutlastsAStall(0));
  EXPECT_FALSE(OutlastsAStall(2));
}

TEST(SlowHolder, IsWaitedForWhileManyAre) { EXPECT_TRUE(OutlastsAStall(6)); }

TEST(SlowHolder, IsWaitedForUntilManyAlarmsAreLongPast) {
  EXPECT_TRUE(OutlastsAStall(6, 20s));
  EXPECT_FALSE(OutlastsAStall(6, 31s));
}

TEST(SlowHolder, IsLeftAfterManyAlarmsIfItsOwnDiskStandsOut) {
  EXPECT_FALSE(OutlastsAStall(6, 0s, /*marked_slow=*/true));
}

TEST(SlowHolder, ThatKeepsStallingIsLeftAsSoonEachTime) {
  StoreRig rig({1, 2}, 12);
  const std::vector<NodeId> holders = PlaceInGroup(rig.cluster, 1);
  rig.nodes.at(holders[0]).machine.Pause();
  for (int stall = 0; stall < 8; ++stall) {
    ExtentWriter writer(rig.cluster, NewExtent(rig.cluster, rig.ids, StreamKind::kLog, holders),
                        300ms);
    const Instant start = Now();
    EXPECT_FALSE(rig.world.Run(writer.Append("entries")));
    EXPECT_LT(Now() - start, 400ms);
    rig.world.RunFor(5100ms);
  }
}

}  // namespace
}  // namespace harbor
