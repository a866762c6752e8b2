#include "partition/chunk.h"

#include "base/test_errors.h"

namespace harbor {
namespace {

// Each entry's time is its position.
Run Entries(Position first, Position last, size_t value_bytes = 100) {
  Bytes effects;
  AppendEffect(effects,
               {.kind = EffectKind::kPutString, .key = "k", .value = Bytes(value_bytes, 'v')});
  Bytes entries;
  for (Position position = first; position <= last; ++position) {
    AppendEntry(entries, static_cast<WallMs>(position), effects);
  }
  return ParseRun(first, entries);
}

testing::AssertionResult Rejected(const Chunk& chunk, std::string_view text) {
  return FailedWith(Attempt([&] { CheckedRunOf(chunk); }), Fault::kCorrupt, text);
}

TEST(Chunk, IsCompressedOnlyIfThatMakesItSmaller) {
  const Chunk chunk = CompressedChunk(Entries(3, 9));
  EXPECT_TRUE(chunk.compressed);
  EXPECT_EQ(CheckedRunOf(chunk)->entries, Entries(3, 9).entries);
  EXPECT_FALSE(CompressedChunk(Entries(3, 3, 1)).compressed);
}

TEST(Chunk, ThatMisnamesItsEntriesIsRejected) {
  Chunk chunk = PlainChunk(Entries(3, 9));
  ++chunk.last;
  EXPECT_TRUE(Rejected(chunk, "does not hold the entries"));
  --chunk.last;
  ++chunk.first_time_ms;
  EXPECT_TRUE(Rejected(chunk, "does not hold the entries"));
}

TEST(Chunk, ThatIsCutShortIsRejected) {
  for (Chunk chunk : {PlainChunk(Entries(3, 9)), CompressedChunk(Entries(3, 9))}) {
    while (!chunk.bytes.empty()) {
      chunk.bytes.pop_back();
      EXPECT_TRUE(Rejected(chunk, ""));
    }
  }
}

TEST(Chunk, ThatWouldNotFitInAStripeIsRejected) {
  EXPECT_TRUE(Rejected(CompressedChunk(Entries(1, 3, 14 * kMiB)), "too large"));
  EXPECT_TRUE(Rejected(CompressedChunk(Entries(1, 4, 14 * kMiB)), "no valid size"));

  Chunk padded = CompressedChunk(Entries(3, 9));
  const Bytes skippable_frame_of_64_kib("\x50\x2a\x4d\x18\x00\x00\x01\x00", 8);
  padded.bytes += skippable_frame_of_64_kib + Bytes(64 * kKiB, '\0');
  EXPECT_TRUE(Rejected(padded, "larger than its entries"));
}

TEST(Chunk, ASliceHasJustTheEntriesAskedFor) {
  const RunPtr run = RunOf(PlainChunk(Entries(3, 9)));
  EXPECT_EQ(Slice(run, 0, 20), run);
  EXPECT_EQ(Pack(PlainChunk(*Slice(run, 5, 7))), Pack(PlainChunk(Entries(5, 7))));
  EXPECT_EQ(Pack(PlainChunk(*Slice(run, 9, 20))), Pack(PlainChunk(Entries(9, 9))));
}

}  // namespace
}  // namespace harbor
