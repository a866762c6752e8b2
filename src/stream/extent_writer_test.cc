#include "stream/extent_writer.h"

#include <gtest/gtest.h>

#include "stream/store_rig.h"

namespace harbor {
namespace {

// Whether an append commits although one holder stalls for three times the allowance.
bool OutlastsAStall(size_t other_suspects) {
  StoreRig rig({1, 2}, 12);
  const std::vector<NodeId> holders = PlaceInGroup(rig.cluster, 1);
  ExtentWriter writer(rig.cluster, NewExtent(rig.cluster, rig.ids, StreamKind::kLog, holders),
                      300ms);
  for (const auto& [id, node] : rig.nodes) {
    if (other_suspects == 0 || std::ranges::count(holders, id) > 0) continue;
    rig.cluster.Suspect(id);
    --other_suspects;
  }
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

}  // namespace
}  // namespace harbor
