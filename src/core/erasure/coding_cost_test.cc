// Prints the figures in docs/internals/repair.md:
//   build/erasure_test --gtest_also_run_disabled_tests --gtest_filter='*CodingCost*'

#include <gtest/gtest.h>

#include <ctime>

#include "core/erasure/table_layout.h"
#include "testkit/fakes/test_bytes.h"

namespace harbor {
namespace {

constexpr Code kWide{10, 4};
const CopyId kExtent{LogId{3}, Epoch{7}, 11, StreamKind::kTable};

// The least CPU time of one call, over several rounds.
double CpuMicroseconds(size_t calls, const std::function<void(size_t)>& call) {
  double best = 1e18;
  for (int round = 0; round < 7; ++round) {
    const std::clock_t start = std::clock();
    for (size_t i = 0; i < calls; ++i) {
      call(i);
    }
    best = std::min(best, static_cast<double>(std::clock() - start) / static_cast<double>(calls));
  }
  return best;
}

// Checks the inputs, decodes, and checks the outputs, as a reader does. Gives the parts read.
size_t Decode(const TableLayout& layout, const std::vector<Bytes>& copies, BlockSet lost,
              const std::vector<Part>& wanted, size_t rows) {
  const auto recipe = layout.coder().Plan(~lost, wanted);
  const size_t size = rows * layout.cell_bytes();
  std::vector<const char*> in;
  for (const Part part : recipe->inputs()) {
    const uint64_t offset = layout.OffsetOf(part, 0);
    in.push_back(copies[part.block].data() + offset);
    EXPECT_TRUE(layout.FormatOf(part.block).Intact(offset, {in.back(), size}));
  }
  std::vector<Bytes> decoded(wanted.size(), Bytes(size, '\0'));
  std::vector<char*> out;
  for (Bytes& bytes : decoded) {
    out.push_back(bytes.data());
  }
  recipe->Run(in, out, size);
  for (size_t i = 0; i < wanted.size(); ++i) {
    EXPECT_TRUE(layout.Finish(wanted[i].block, layout.OffsetOf(wanted[i], 0), decoded[i]));
  }
  return in.size();
}

void PrintDegradedReads(const TableLayout& layout, const std::vector<Bytes>& copies,
                        size_t losses) {
  std::vector<std::pair<BlockSet, Part>> reads;
  for (const BlockSet lost : LossPatterns(kWide, losses)) {
    for (const Part part : layout.coder().PartsOf(lost & BlockSet(0x3ff))) {
      reads.emplace_back(lost, part);
    }
  }
  double parts = 0;
  double calls = 0;
  const double time = CpuMicroseconds(reads.size(), [&](size_t i) {
    parts += static_cast<double>(Decode(layout, copies, reads[i].first, {reads[i].second}, 5));
    ++calls;
  });
  fmt::print("  16 KB read, {} lost: {:.1f} bytes read per byte, {:.0f} us\n", losses,
             parts / calls, time);
}

TEST(CodingCost, DISABLED_Tables) {
  sim::Rng rng(1);
  const Bytes payload = RandomBytes(rng, 20 * kMiB);
  for (const Layout kind :
       {Layout::kPlainCells, Layout::kPiggybackedCells, Layout::kLayeredCells}) {
    const TableLayout layout(kExtent, kWide, kind, payload.size());
    std::vector<Bytes> copies;
    const double encode = CpuMicroseconds(5, [&](size_t) { copies = layout.Encode(payload); });
    const double rebuild = CpuMicroseconds(14, [&](size_t block) {
      const BlockSet lost = BlockSet().set(block);
      Decode(layout, copies, lost, layout.coder().PartsOf(lost), layout.rows());
    });
    fmt::print("layout {}: encodes {:.0f} MB/s, rebuilds {:.0f} MB/s\n", Raw(kind),
               static_cast<double>(payload.size()) / encode,
               static_cast<double>(layout.copy_bytes()) / rebuild);
    for (const size_t losses : {1, 2, 4}) {
      PrintDegradedReads(layout, copies, losses);
    }
  }
}

TEST(CodingCost, DISABLED_Commits) {
  for (const size_t size : {100, 1000, 6000, 20'000, 1'000'000}) {
    const Bytes payload(size, 'x');
    const double time = CpuMicroseconds(
        500, [&](size_t i) { EXPECT_EQ(EncodeStripe(kWide, {kExtent, i}, payload).size(), 14); });
    fmt::print("{} bytes: {:.1f} us, {} stored\n", size, time, 14 * BlockSize(kWide, size));
  }
}

}  // namespace
}  // namespace harbor
