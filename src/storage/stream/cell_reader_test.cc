#include <gtest/gtest.h>

#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

constexpr Code kWide{10, 4};

// Small reads of a block that is lost, which its helpers answer with sums.
class LostCells : public testing::TestWithParam<Layout> {
 protected:
  LostCells() {
    rig_.world.fabric().intercept = [this](const sim::Fabric::Message& message) {
      if (message.method == ReadRanges::kMethod && message.reply && message.reply->ok()) {
        bytes_sent_ += (*message.reply)->size();
      }
      return sim::Fabric::Fate{};
    };
  }

  void MarkAll(BlockSet blocks, bool up) {
    for (size_t block = 0; block < kWide.width(); ++block) {
      if (blocks[block]) rig_.Mark(rig_.HolderOf(extent_, block), up);
    }
  }

  // A little of the part's second cell, and of its third.
  Result<bool> ReadsBack(Part part) {
    const size_t first_cell = (part.block * kPiggybackParts + part.number) * layout_.rows();
    const size_t offset = (first_cell + 2) * layout_.cell_payload() - 50;
    const auto report = [this](const CopyId&, const Holder& holder) {
      reported_.insert(holder.node);
    };
    bytes_sent_ = 0;
    auto bytes = rig_.world.Attempt(
        ReadTableExtent(rig_.cluster, extent_, offset, 100, Priority::kRead, report));
    if (!bytes.ok()) return bytes.error();
    return *bytes == written_.payloads[0].substr(offset, 100);
  }

  // Changes a cell that part 0 of block 0 is decoded from, and gives it a checksum to match.
  void Forge(size_t parity_block) {
    Bytes copy = rig_.CopyOf(extent_, parity_block);
    copy[layout_.OffsetOf({}, 1) + 7] ^= 1;
    ASSERT_TRUE(layout_.Finish(parity_block, 0, copy));
    rig_.Overwrite(extent_, parity_block, copy);
  }

  StoreRig rig_{kWide, 14};
  const StoreRig::Written written_ = rig_.WriteTable(600'000, GetParam());
  const Extent& extent_ = written_.extent();
  const TableLayout layout_{extent_.id, kWide, extent_.layout, extent_.payload_bytes};
  size_t bytes_sent_ = 0;
  std::set<NodeId> reported_;
};

TEST_P(LostCells, EveryLossOfUpToFourIsDecodedFromOneRunOfCellsAHolder) {
  for (size_t count = 1; count <= kWide.m; ++count) {
    for (const BlockSet lost : LossPatterns(kWide, count)) {
      MarkAll(lost, false);
      for (const Part part : layout_.coder().PartsOf(lost & BlockSet(0x3ff))) {
        ASSERT_TRUE(*ReadsBack(part)) << lost;
        ASSERT_GE(bytes_sent_, kWide.k * 2 * layout_.cell_bytes()) << lost;
        ASSERT_LE(bytes_sent_, (kWide.width() - count) * 2 * layout_.cell_bytes()) << lost;
      }
      MarkAll(lost, true);
    }
  }
  EXPECT_TRUE(reported_.empty());
}

TEST_P(LostCells, HelpersWithFlippedShortAndForeignCopiesAreReadAroundAndReported) {
  rig_.Kill(rig_.HolderOf(extent_, 0));
  rig_.FlipBit(extent_, 1, layout_.OffsetOf({}, 2));
  rig_.Overwrite(extent_, 2, rig_.CopyOf(extent_, 2).substr(0, layout_.OffsetOf({}, 2)));
  rig_.Overwrite(extent_, 3, rig_.CopyOf(extent_, 4));
  EXPECT_TRUE(*ReadsBack({0, 0}));
  EXPECT_EQ(reported_,
            std::set({extent_.holders[1].node, extent_.holders[2].node, extent_.holders[3].node}));
}

TEST_P(LostCells, AWrongCellThatPassesItsHoldersCheckIsLeftOut) {
  rig_.Kill(rig_.HolderOf(extent_, 0));
  Forge(10);
  EXPECT_TRUE(*ReadsBack({0, 0}));
}

TEST_P(LostCells, AWrongCellThatCannotBeLeftOutIsAnError) {
  for (const size_t block : {0, 11, 12, 13}) {
    rig_.Kill(rig_.HolderOf(extent_, block));
  }
  Forge(10);
  EXPECT_TRUE(ReadsBack({0, 0}).Is(Fault::kUnavailable));
}

TEST_P(LostCells, AFrozenHelperCostsOneHedgeDelay) {
  rig_.Kill(rig_.HolderOf(extent_, 0));
  rig_.HolderOf(extent_, 5).machine.Pause();
  const Duration start = rig_.world.elapsed();
  EXPECT_TRUE(*ReadsBack({0, 0}));
  EXPECT_LT(rig_.world.elapsed() - start, 200ms);
}

TEST_P(LostCells, ASlowHelperThatIsNeededIsWaitedFor) {
  for (const size_t block : {0, 11, 12, 13}) {
    rig_.Kill(rig_.HolderOf(extent_, block));
  }
  sim::Machine& slow = rig_.HolderOf(extent_, 5).machine;
  slow.Pause();
  Loop::current->At(Now() + 1s, [&] { slow.Resume(); });
  EXPECT_TRUE(*ReadsBack({0, 0}));
}

INSTANTIATE_TEST_SUITE_P(Layouts, LostCells,
                         testing::Values(Layout::kPiggybackedCells, Layout::kLayeredCells));

}  // namespace
}  // namespace harbor
