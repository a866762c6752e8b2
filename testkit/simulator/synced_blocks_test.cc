#include "testkit/simulator/synced_blocks.h"

#include <gtest/gtest.h>

namespace harbor::simulate {
namespace {

TEST(SyncedBlocks, ACopyThatWasSeenOnItsDiskStillCountsOnceThatIsWiped) {
  Extent extent{.id = {.serial = 1, .kind = StreamKind::kLog}, .code = {1, 2}, .length = 100};
  for (const uint32_t node : {1, 2, 3}) {
    extent.holders.push_back({NodeId{node}, extent.id});
  }
  const auto with_third_at = [](uint64_t length) {
    return [length](const Holder& holder) { return holder.node == NodeId{3} ? length : 100; };
  };
  SyncedBlocks synced;
  EXPECT_FALSE(synced.IsRightlySealed(extent, with_third_at(99)));
  EXPECT_TRUE(synced.IsRightlySealed(extent, with_third_at(100)));
  EXPECT_TRUE(synced.IsRightlySealed(extent, with_third_at(0)));
}

}  // namespace
}  // namespace harbor::simulate
