// Every code that a cluster's file may name.

#include <gtest/gtest.h>

#include <numeric>

#include "testkit/fakes/test_bytes.h"

namespace harbor {
namespace {

constexpr uint8_t kWidestCode = 32;
constexpr size_t kPartBytes = 65;  // Just past one of ISA-L's vectors.

using Parts = std::map<Part, Bytes>;

// Nothing if `usable` is not enough.
std::optional<Parts> Compute(const Coder& coder, const Parts& stored, BlockSet usable) {
  const std::vector<Part> wanted = coder.PartsOf(~usable);
  const auto recipe = coder.Plan(usable, wanted);
  if (!recipe) return std::nullopt;
  std::vector<const char*> in;
  for (const Part part : recipe->inputs()) {
    EXPECT_TRUE(usable[part.block]);
    in.push_back(stored.at(part).data());
  }
  Parts all = stored;
  std::vector<char*> out;
  for (const Part part : wanted) {
    out.push_back((all[part] = Bytes(kPartBytes, 'd')).data());
  }
  recipe->Run(in, out, kPartBytes);
  return all;
}

void ExpectSurvives(Code code, Layout layout, const std::vector<BlockSet>& losses) {
  const Coder coder(code, layout);
  const BlockSet data_blocks((uint64_t{1} << code.k) - 1);
  sim::Rng rng(code.width());
  Parts data;
  for (const Part part : coder.PartsOf(data_blocks)) {
    data[part] = RandomBytes(rng, kPartBytes);
  }
  const Parts stored = Compute(coder, data, data_blocks).value();
  for (const BlockSet lost : losses) {
    ASSERT_TRUE(Compute(coder, stored, ~lost) == stored)
        << +code.k << "," << +code.m << " " << lost;
  }
}

// Reed-Solomon by a Vandermonde matrix fails 2 patterns of (6,5), and 10 of (10,5).
TEST(EveryCode, OfUpToFifteenBlocksSurvivesEveryWayToLoseM) {
  for (uint8_t k = 1; k < 15; ++k) {
    for (uint8_t m = 1; k + m <= 15; ++m) {
      const Code code{k, m};
      const std::vector<BlockSet> losses = LossPatterns(code, m);
      ExpectSurvives(code, Layout::kPlainCells, losses);
      if (code.width() <= 9) ExpectSurvives(code, BestLayout(code), losses);
    }
  }
}

TEST(EveryCode, SurvivesOneLossAndMLossesDrawnAtRandom) {
  sim::Rng rng(1);
  for (uint8_t k = 1; k < kWidestCode; ++k) {
    for (uint8_t m = 1; k + m <= kWidestCode; ++m) {
      std::vector<size_t> blocks(k + m);
      std::iota(blocks.begin(), blocks.end(), 0);
      rng.Shuffle(blocks);
      BlockSet most;
      for (const size_t block : std::span(blocks).first(m)) {
        most.set(block);
      }
      ExpectSurvives({k, m}, BestLayout({k, m}), {BlockSet().set(blocks.back()), most});
    }
  }
}

}  // namespace
}  // namespace harbor
