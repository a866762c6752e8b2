#include "core/erasure/stripe.h"

#include <gtest/gtest.h>

#include <thread>

#include "testkit/fakes/test_bytes.h"

namespace harbor {
namespace {

constexpr Code kWide{10, 4};
const StripeId kStripe{{LogId{3}, Epoch{7}, 11, StreamKind::kLog}, 4096};

std::vector<Block> Survivors(const std::vector<Bytes>& stored, BlockSet lost) {
  std::vector<Block> blocks;
  for (size_t i = 0; i < stored.size(); ++i) {
    if (!lost[i]) blocks.push_back(ParseBlock(stored[i], kStripe, i).value());
  }
  return blocks;
}

std::optional<Fault> DecodeFault(Code code, const std::vector<Block>& blocks) {
  try {
    DecodeStripe(code, kStripe, blocks);
    return std::nullopt;
  } catch (const Error& error) {
    return error.fault();
  }
}

TEST(Stripe, AllWaysToLoseFourDecodeInShuffledOrder) {
  sim::Rng rng(1);
  const std::vector<BlockSet> patterns = LossPatterns(kWide, 4);
  ASSERT_EQ(patterns.size(), 1001);
  for (const size_t size : {97, 20'011}) {
    const Bytes payload = RandomBytes(rng, size);
    const std::vector<Bytes> stored = EncodeStripe(kWide, kStripe, payload);
    for (const BlockSet lost : patterns) {
      std::vector<Block> blocks = Survivors(stored, lost);
      rng.Shuffle(blocks);
      ASSERT_EQ(DecodeStripe(kWide, kStripe, blocks), payload) << lost;
    }
  }
}

TEST(Stripe, EveryPatternOfOtherCodesDecodes) {
  sim::Rng rng(2);
  for (const Code code :
       {Code{1, 0}, Code{1, 2}, Code{2, 1}, Code{2, 2}, Code{6, 5}, Code{10, 5}}) {
    const Bytes payload = RandomBytes(rng, 777);
    const std::vector<Bytes> stored = EncodeStripe(code, kStripe, payload);
    for (const BlockSet lost : LossPatterns(code, code.m)) {
      ASSERT_EQ(DecodeStripe(code, kStripe, Survivors(stored, lost)), payload);
    }
  }
}

TEST(Stripe, FiveLossesAreAnError) {
  const std::vector<Bytes> stored = EncodeStripe(kWide, kStripe, "some payload");
  for (const BlockSet lost : LossPatterns(kWide, 5)) {
    ASSERT_EQ(DecodeFault(kWide, Survivors(stored, lost)), Fault::kUnavailable);
  }
  EXPECT_EQ(DecodeFault(kWide, {}), Fault::kUnavailable);
}

TEST(Stripe, ARepeatedBlockCountsOnce) {
  const std::vector<Bytes> stored = EncodeStripe(kWide, kStripe, "some payload");
  std::vector<Block> nine = Survivors(stored, 0b11111);
  nine.push_back(nine[0]);
  EXPECT_EQ(DecodeFault(kWide, nine), Fault::kUnavailable);
  std::vector<Block> ten = Survivors(stored, 0b1111);
  ten.insert(ten.begin(), {ten[3], ten[3]});
  EXPECT_EQ(DecodeStripe(kWide, kStripe, ten), "some payload");
}

TEST(Stripe, SizesAtEveryBoundaryRoundTrip) {
  sim::Rng rng(3);
  std::vector<size_t> sizes = {kMiB - 1, kMiB, kMiB + 1, 40 * kMiB};
  for (size_t size = 0; size <= 1300; ++size) {
    sizes.push_back(size);
  }
  for (const size_t size : sizes) {
    const Bytes payload = RandomBytes(rng, size);
    const std::vector<Bytes> stored = EncodeStripe(kWide, kStripe, payload);
    ASSERT_EQ(stored[13].size(), BlockSize(kWide, size));
    ASSERT_LT(stored[13].size(), kBlockHeaderBytes + size / 10 + 2);
    ASSERT_TRUE(DecodeStripe(kWide, kStripe, Survivors(stored, 0b1100000011)) == payload) << size;
  }
}

TEST(Stripe, AnyFlippedBitOrCutSpoilsTheBlock) {
  const Bytes block = EncodeStripe(kWide, kStripe, Bytes(300, 'x'))[11];
  const Bytes after(1000, '\0');
  for (size_t bit = 0; bit < 8 * block.size(); ++bit) {
    Bytes damaged = block + after;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    ASSERT_FALSE(ParseAnyBlock(damaged, kStripe)) << bit;
    ASSERT_FALSE(ParseAnyBlock(block.substr(0, bit / 8), kStripe));
  }
  EXPECT_FALSE(ParseAnyBlock(after, kStripe));
}

TEST(Stripe, ABlockFromElsewhereIsRefused) {
  const Bytes block = EncodeStripe(kWide, kStripe, "payload")[2];
  EXPECT_FALSE(ParseBlock(block, kStripe, 3));
  std::vector<StripeId> others(5, kStripe);
  others[0].extent.log = LogId{4};
  others[1].extent.epoch = Epoch{8};
  others[2].extent.serial = 12;
  others[3].extent.kind = StreamKind::kDirectory;
  others[4].offset = 0;
  for (const StripeId& other : others) {
    EXPECT_FALSE(ParseBlock(block, other, 2));
  }
}

TEST(Stripe, BlocksOfTwoAttemptsAtOnePlaceDoNotMix) {
  const std::vector<Bytes> first = EncodeStripe(kWide, kStripe, Bytes(500, 'a'));
  const std::vector<Bytes> second = EncodeStripe(kWide, kStripe, Bytes(500, 'b'));
  std::vector<Block> blocks = Survivors(first, 0b11111);
  blocks.push_back(ParseBlock(second[0], kStripe, 0).value());
  EXPECT_EQ(DecodeFault(kWide, blocks), Fault::kCorrupt);
}

TEST(Stripe, DamageAfterParsingFailsTheWritersChecksum) {
  std::vector<Bytes> stored = EncodeStripe(kWide, kStripe, Bytes(500, 'a'));
  const std::vector<Block> blocks = Survivors(stored, 0b1111);
  stored[12][kBlockHeaderBytes] ^= 1;
  EXPECT_EQ(DecodeFault(kWide, blocks), Fault::kCorrupt);
}

TEST(Stripe, ABlockTellsItsIndexAndCode) {
  const Bytes stored = EncodeStripe(kWide, kStripe, "payload")[12];
  const Block block = ParseAnyBlock(stored, kStripe).value();
  EXPECT_EQ(block.index, 12);
  EXPECT_EQ(block.code, kWide);
}

TEST(Stripe, ThreeCopiesArePlain) {
  for (const Bytes& block : EncodeStripe({1, 2}, kStripe, "payload")) {
    EXPECT_EQ(block.substr(kBlockHeaderBytes), "payload");
  }
}

TEST(Stripe, ALaterBlockIsFoundPastDamage) {
  Bytes copy = EncodeStripe(kWide, {kStripe.extent, 0}, Bytes(900, 'a'))[5];
  const size_t second = copy.size();
  copy += EncodeStripe(kWide, {kStripe.extent, second}, "next")[5];
  copy.replace(0, 40, 40, '\0');
  EXPECT_TRUE(HasBlockAfter(copy, kStripe.extent, 5, 0));
  EXPECT_FALSE(HasBlockAfter(copy, kStripe.extent, 6, 0));
  EXPECT_FALSE(HasBlockAfter(copy, kStripe.extent, 5, second));
}

TEST(Stripe, ThreadsDecodeDifferentLossesAtOnce) {
  sim::Rng rng(4);
  const Bytes payload = RandomBytes(rng, 5000);
  const std::vector<Bytes> stored = EncodeStripe(kWide, kStripe, payload);
  std::vector<std::jthread> threads;
  for (const size_t losses : {2, 3, 4}) {
    threads.emplace_back([&, losses] {
      for (const BlockSet lost : LossPatterns(kWide, losses)) {
        EXPECT_EQ(DecodeStripe(kWide, kStripe, Survivors(stored, lost)), payload);
      }
    });
  }
}

}  // namespace
}  // namespace harbor
