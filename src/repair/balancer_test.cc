#include <gtest/gtest.h>

#include "repair/repair_rig.h"

namespace harbor {
namespace {

TEST(Balance, ANewNodeIsFilledByPlainCopyingAndThenNothingMoves) {
  RepairRig rig({3, 2}, 8, {.delay = 10s});
  rig.SetDuty(rig.First(), Duty::kDraining);
  rig.Fill(80, 3000, 0);
  rig.world.RunFor(5s);
  ASSERT_EQ(rig.CopiesOn(rig.First()), 0);

  rig.SetDuty(rig.First(), Duty::kServing);
  rig.world.RunFor(30s);
  const size_t fair_share = 80 * 5 / 8;
  EXPECT_EQ(rig.CopiesOn(rig.First()), fair_share);
  EXPECT_EQ(rig.catalog.replaced.size(), fair_share);
  EXPECT_EQ(rig.Counters().bytes_read, rig.Counters().bytes_rebuilt);
  EXPECT_TRUE(rig.Whole());
  rig.world.RunFor(60s);
  EXPECT_EQ(rig.catalog.replaced.size(), fair_share);
}

TEST(Balance, NothingMovesWhileANodeIsDown) {
  RepairRig rig({3, 2}, 8, {.delay = 100s});
  rig.SetDuty(rig.First(), Duty::kDraining);
  rig.Fill(80, 3000, 0);
  rig.Kill(rig.nodes.rbegin()->second);
  rig.SetDuty(rig.First(), Duty::kServing);
  rig.world.RunFor(60s);
  EXPECT_TRUE(rig.catalog.replaced.empty());
}

}  // namespace
}  // namespace harbor
