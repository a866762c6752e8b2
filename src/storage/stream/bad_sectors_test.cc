// An unreadable sector loses only the blocks in it.

#include <gtest/gtest.h>

#include "storage/stream/recovery.h"
#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

constexpr Code kWide{10, 4};
constexpr size_t kPage = 4 * kKiB;

// As a takeover after a restart of all nodes. Empty if it still waits after a minute.
std::optional<RecoveredExtent> RecoverAfterRestart(StoreRig& rig, Extent extent) {
  for (Holder& holder : extent.holders) {
    holder.incarnation = {};
  }
  extent.length = 0;
  Gather<RecoveredExtent> recovery;
  recovery.Add(0, RecoverExtent(rig.cluster, Epoch{9}, extent, {},
                                [](const RecoveryWait&) { return false; }));
  auto ended = rig.world.Run(recovery.Next(Now() + 1min), 2min);
  return ended ? std::optional(*ended->result) : std::nullopt;
}

// So that no replay writes over a broken sector.
void RestartAll(StoreRig& rig) {
  for (auto& [id, node] : rig.nodes) {
    rig.Start(node);
  }
}

TEST(BadSectors, OneInEveryCopyOfALogExtentLosesNoStripe) {
  StoreRig rig(kWide, 14);
  const StoreRig::Written written = rig.WriteLog(std::vector<size_t>(200, 10'000));
  RestartAll(rig);
  for (size_t index = 0; index < kWide.width(); ++index) {
    rig.BreakSector(written.extent(), index, 3 * index * kPage);
  }
  auto read = rig.world.Attempt(rig.ReadAll(written.extent()));
  EXPECT_TRUE(read.ok() && *read == written.payloads);
  const auto recovered = RecoverAfterRestart(rig, written.extent());
  ASSERT_TRUE(recovered);
  EXPECT_EQ(recovered->stripes.size(), written.payloads.size());
}

TEST(BadSectors, AHolderThatCannotReadTheLastStripeDoesNotLackIt) {
  StoreRig rig({1, 2}, 3);
  const StoreRig::Written written = rig.WriteLog({kPage - kBlockHeaderBytes, 100});
  RestartAll(rig);
  for (size_t index = 0; index < 3; ++index) {
    rig.BreakSector(written.extent(), index, kPage);
  }
  EXPECT_FALSE(RecoverAfterRestart(rig, written.extent()));
}

TEST(BadSectors, OneOverAStripeThatNoOtherHolderTookHoldsUpNoTakeover) {
  StoreRig rig({1, 2}, 3);
  const StoreRig::Written written = rig.WriteLog({100, 100});
  const Extent& extent = written.extent();
  RestartAll(rig);
  for (const size_t index : {1, 2}) {
    rig.Overwrite(extent, index, rig.CopyOf(extent, index).substr(0, extent.length / 2));
  }
  rig.BreakSector(extent, 0, 0);
  const auto recovered = RecoverAfterRestart(rig, extent);
  ASSERT_TRUE(recovered);
  EXPECT_EQ(recovered->stripes.size(), 1);
}

TEST(BadSectors, ADiskThatReadsNothingIsWaitedForSinceItMayComeBack) {
  StoreRig rig({1, 2}, 3);
  const StoreRig::Written written = rig.WriteLog({100, 100});
  const Extent& extent = written.extent();
  RestartAll(rig);
  for (const size_t index : {1, 2}) {
    rig.Overwrite(extent, index, rig.CopyOf(extent, index).substr(0, extent.length / 2));
  }
  rig.HolderOf(extent, 0).machine.drive().dead = true;
  EXPECT_FALSE(RecoverAfterRestart(rig, extent));
}

TEST(BadSectors, CellsInDifferentPartsOfOneRowAreDecodedAround) {
  for (const bool unreadable : {false, true}) {
    StoreRig rig(kWide, 14);
    const StoreRig::Written written = rig.WriteTable(kMiB);
    const Extent& extent = written.extent();
    for (size_t index = 0; index < 5; ++index) {
      const uint64_t offset = extent.length / 4 * (index % 4) + 2 * kPage;
      unreadable ? rig.BreakSector(extent, index, offset) : rig.FlipBit(extent, index, offset);
    }
    auto read = rig.world.Attempt(rig.ReadAll(extent));
    EXPECT_TRUE(read.ok() && *read == written.payloads);
  }
}

}  // namespace
}  // namespace harbor
