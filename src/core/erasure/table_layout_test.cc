#include "core/erasure/table_layout.h"

#include <gtest/gtest.h>

#include "testkit/fakes/test_bytes.h"

namespace harbor {
namespace {

constexpr Code kWide{10, 4};
const CopyId kExtent{LogId{3}, Epoch{7}, 11, StreamKind::kTable};

struct Table {
  Table(Code code, Layout kind, size_t size) : layout(kExtent, code, kind, size) {
    sim::Rng rng(size);
    copies = layout.Encode(RandomBytes(rng, size));
  }

  // The copies `lost`, or nothing if a decoded cell fails its writer's checksum.
  std::vector<Bytes> Rebuild(BlockSet lost) const {
    const std::vector<Part> wanted = layout.coder().PartsOf(lost);
    const auto recipe = layout.coder().Plan(~lost, wanted);
    std::vector<const char*> in;
    for (const Part part : recipe->inputs()) {
      EXPECT_FALSE(lost[part.block]);
      in.push_back(copies[part.block].data() + layout.OffsetOf(part, 0));
    }
    std::vector<Bytes> rebuilt = copies;
    std::vector<char*> out;
    for (const Part part : wanted) {
      if (part.number == 0) std::ranges::fill(rebuilt[part.block], 'd');
      out.push_back(rebuilt[part.block].data() + layout.OffsetOf(part, 0));
    }
    recipe->Run(in, out, layout.rows() * layout.cell_bytes());
    for (size_t block = 0; block < rebuilt.size(); ++block) {
      if (lost[block] && !layout.Finish(block, 0, rebuilt[block])) return {};
    }
    return rebuilt;
  }

  TableLayout layout;
  std::vector<Bytes> copies;
};

TEST(TableLayout, PlainCellsEncodedInStretchesMakeTheSameCopies) {
  sim::Rng rng(1);
  const Bytes payload = RandomBytes(rng, 170'001);
  for (const Code code : {Code{1, 2}, kWide}) {
    const TableLayout layout(kExtent, code, Layout::kPlainCells, payload.size());
    for (const size_t enough : {1, 9000, 1'000'000}) {
      std::vector<Bytes> copies(code.width());
      while (copies[0].size() < layout.copy_bytes()) {
        const std::vector<Bytes> cells = layout.Encode(payload, copies[0].size(), enough);
        ASSERT_LE(cells[0].size(), std::max(enough, kMaxCellBytes));
        for (size_t block = 0; block < cells.size(); ++block) {
          copies[block] += cells[block];
        }
      }
      EXPECT_TRUE(copies == layout.Encode(payload));
    }
  }
}

TEST(TableLayout, AllWaysToLoseUpToFourRebuildExactly) {
  for (const Layout kind :
       {Layout::kPlainCells, Layout::kPiggybackedCells, Layout::kLayeredCells}) {
    const Table table(kWide, kind, 170'001);
    for (const size_t losses : {1, 2, 3, 4}) {
      for (const BlockSet lost : LossPatterns(kWide, losses)) {
        ASSERT_TRUE(table.Rebuild(lost) == table.copies) << lost;
      }
    }
  }
}

TEST(TableLayout, OtherCodesPiggybackToo) {
  for (const Code code : {Code{2, 2}, Code{3, 2}, Code{4, 2}, Code{2, 4}, Code{6, 3}}) {
    const Table table(code, Layout::kPiggybackedCells, 999);
    for (const size_t losses : {size_t{1}, size_t{code.m}}) {
      for (const BlockSet lost : LossPatterns(code, losses)) {
        ASSERT_TRUE(table.Rebuild(lost) == table.copies) << lost;
      }
    }
  }
}

TEST(TableLayout, FiveLossesHaveNoPlan) {
  for (const Layout kind : {Layout::kPiggybackedCells, Layout::kLayeredCells}) {
    const Coder coder(kWide, kind);
    for (const BlockSet lost : LossPatterns(kWide, 5)) {
      ASSERT_EQ(coder.Plan(~lost, coder.PartsOf(lost)), nullptr);
    }
  }
}

std::vector<size_t> QuartersReadForEachBlock(Layout kind) {
  const Coder coder(kWide, kind);
  std::vector<size_t> quarters;
  for (size_t block = 0; block < kWide.width(); ++block) {
    const BlockSet lost = BlockSet().set(block);
    quarters.push_back(coder.Plan(~lost, coder.PartsOf(lost))->inputs().size());
  }
  return quarters;
}

TEST(TableLayout, PiggybacksCutTheReadsOfARebuild) {
  EXPECT_EQ(QuartersReadForEachBlock(Layout::kPiggybackedCells),
            std::vector<size_t>({26, 26, 26, 26, 26, 26, 26, 26, 26, 26, 40, 33, 33, 33}));
  EXPECT_EQ(QuartersReadForEachBlock(Layout::kLayeredCells),
            std::vector<size_t>({19, 19, 19, 19, 19, 19, 16, 16, 16, 16, 22, 22, 22, 22}));
}

TEST(TableLayout, ASmallReadAroundOneLossReadsOneLayerAtMost) {
  for (const auto& [kind, most] :
       {std::pair(Layout::kPiggybackedCells, 10), std::pair(Layout::kLayeredCells, 19)}) {
    const Coder coder(kWide, kind);
    for (const Part part : coder.PartsOf(0x3ff)) {
      EXPECT_LE(coder.Plan(~BlockSet().set(part.block), {&part, 1})->inputs().size(), most);
    }
  }
}

TEST(TableLayout, AFlippedBitInAHelperFailsTheWritersChecksum) {
  for (const auto& [kind, part] : {std::pair(Layout::kPiggybackedCells, Part{10, 1}),
                                   std::pair(Layout::kLayeredCells, Part{10, 0})}) {
    Table table(kWide, kind, 50'000);
    table.copies[10][table.layout.OffsetOf(part, 0) + 5] ^= 1;
    EXPECT_FALSE(table.layout.FormatOf(10).Intact(0, table.copies[10]));
    EXPECT_TRUE(table.Rebuild(0b1).empty());
  }
}

TEST(TableLayout, ACellIsBoundToItsPlace) {
  const Table table(kWide, Layout::kPiggybackedCells, 50'000);
  const BytesView cell = BytesView(table.copies[4]).substr(0, table.layout.cell_bytes());
  EXPECT_TRUE(table.layout.FormatOf(4).Intact(0, cell));
  EXPECT_FALSE(table.layout.FormatOf(5).Intact(0, cell));
  EXPECT_FALSE(table.layout.FormatOf(4).Intact(cell.size(), cell));
  EXPECT_FALSE(table.layout.FormatOf(4).Intact(0, cell.substr(1)));
  CopyId other = kExtent;
  ++other.serial;
  EXPECT_FALSE(
      TableLayout(other, kWide, Layout::kPiggybackedCells, 50'000).FormatOf(4).Intact(0, cell));
}

TEST(TableLayout, ACopysChecksumFollowsItsContents) {
  const TableLayout layout(kExtent, kWide, Layout::kPiggybackedCells, 400);
  const std::vector<Bytes> one = layout.Encode(Bytes(400, 'a'));
  const std::vector<Bytes> other = layout.Encode(Bytes(400, 'b'));
  for (size_t block = 0; block < one.size(); ++block) {
    EXPECT_NE(layout.CopyChecksum(one[block]), layout.CopyChecksum(other[block]));
  }
}

TEST(TableLayout, OverheadIsNearTheCodes) {
  for (const size_t size : {200 * kKiB, kMiB + 1, 20 * kMiB}) {
    const TableLayout layout(kExtent, kWide, Layout::kPiggybackedCells, size);
    EXPECT_LT(14.0 * layout.copy_bytes() / size, 1.406);
  }
}

TEST(TableLayout, AnUnknownLayoutIsRefused) {
  EXPECT_THROW(TableLayout(kExtent, kWide, Layout{9}, 1), Error);
  EXPECT_THROW(TableLayout(kExtent, kWide, Layout::kBlocks, 1), Error);
  EXPECT_THROW(TableLayout(kExtent, {6, 4}, Layout::kLayeredCells, 1), Error);
}

}  // namespace
}  // namespace harbor
