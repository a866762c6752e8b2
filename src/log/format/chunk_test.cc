#include "log/format/chunk.h"

#include "testkit/fakes/test_errors.h"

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

TEST(Chunk, JoinedOfAnyMixOfStoredAndPlainRunsHasAllTheirEntries) {
  const std::vector<RunPtr> runs = {RunOf(PlainChunk(Entries(1, 4))),
                                    RunOf(PlainChunk(Entries(5, 5))),
                                    RunOf(PlainChunk(Entries(6, 9)))};
  for (unsigned stored = 0; stored < 8; ++stored) {
    std::vector<Frames> frames(runs.size());
    for (size_t i = 0; i < runs.size(); ++i) {
      if ((stored >> i & 1) != 0) frames[i] = std::make_shared<Bytes>(Compress(runs[i]->entries));
    }
    const Chunk chunk = JoinedChunk(runs, frames);
    EXPECT_TRUE(chunk.compressed);
    EXPECT_EQ(CheckedRunOf(chunk)->entries, Entries(1, 9).entries);
    for (const Frames& kept : frames) {
      EXPECT_TRUE(!kept || chunk.bytes.find(*kept) != Bytes::npos);
    }
  }
}

TEST(Chunk, JoinedIsPlainIfThatIsSmaller) {
  const RunPtr run = RunOf(PlainChunk(Entries(3, 3, 1)));
  EXPECT_EQ(Pack(JoinedChunk({&run, 1}, std::vector<Frames>(1))), Pack(PlainChunk(*run)));
}

TEST(Chunk, WhoseFramesTogetherAreTooLargeIsRejected) {
  Chunk chunk = CompressedChunk(Entries(1, 2, 14 * kMiB));
  chunk.bytes += CompressedChunk(Entries(3, 4, 14 * kMiB)).bytes;
  EXPECT_TRUE(Rejected(chunk, "no valid size"));
}

TEST(Chunk, ASliceHasJustTheEntriesAskedFor) {
  const RunPtr run = RunOf(PlainChunk(Entries(3, 9)));
  EXPECT_EQ(Slice(run, 0, 20), run);
  EXPECT_EQ(Pack(PlainChunk(*Slice(run, 5, 7))), Pack(PlainChunk(Entries(5, 7))));
  EXPECT_EQ(Pack(PlainChunk(*Slice(run, 9, 20))), Pack(PlainChunk(Entries(9, 9))));
}

}  // namespace
}  // namespace harbor
