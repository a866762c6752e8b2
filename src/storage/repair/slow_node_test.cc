// Repair beside a node that says that its disk is slow.

#include <gtest/gtest.h>

#include "testkit/fakes/repair_rig.h"

namespace harbor {
namespace {

void MarkSlow(StoreRig& rig, StoreRig::Node& node, bool slow = true) {
  node.member.slow = slow;
  rig.Mark(node, true);
}

TEST(SlowNode, IsNeitherReadNorWrittenByARebuild) {
  RepairRig rig({3, 2}, 8);
  rig.Fill(40);
  StoreRig::Node& slow = std::next(rig.nodes.begin())->second;
  MarkSlow(rig, slow);
  const size_t copies = rig.CopiesOn(slow);
  rig.Kill(rig.First());
  rig.SetDuty(rig.First(), Duty::kEvicted);
  ASSERT_TRUE(rig.Heals(1min));
  EXPECT_GT(rig.catalog.replaced.size(), 10);
  EXPECT_EQ(rig.CopiesOn(slow), copies);
  EXPECT_EQ(slow.store->usage().bytes_read_for_repair, 0);
  EXPECT_TRUE(rig.Whole());
}

TEST(SlowNode, IsUsedWhenARebuildNeedsIt) {
  RepairRig rig({2, 1}, 3);
  rig.Fill(10);
  for (auto& [id, node] : rig.nodes) {
    MarkSlow(rig, node);
  }
  rig.Wipe(rig.First());
  ASSERT_TRUE(rig.Heals(1min));
  EXPECT_TRUE(rig.Whole());
}

TEST(SlowNode, IsFilledOnlyOnceItHasRecovered) {
  RepairRig rig({3, 2}, 8, {.delay = 10s});
  MarkSlow(rig, rig.First());
  rig.Fill(80, 3000, 0);
  rig.world.RunFor(30s);
  EXPECT_EQ(rig.CopiesOn(rig.First()), 0);
  MarkSlow(rig, rig.First(), false);
  rig.world.RunFor(30s);
  EXPECT_EQ(rig.CopiesOn(rig.First()), 80 * 5 / 8);
}

}  // namespace
}  // namespace harbor
