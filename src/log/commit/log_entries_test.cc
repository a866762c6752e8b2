#include <gtest/gtest.h>

#include "testkit/fakes/log_rig.h"

namespace harbor {
namespace {

// No batch and no reply could carry all of such a stripe.
TEST(LogEntries, ReadsPartOfAStripeThatUnpacksToALot) {
  constexpr Position kEntries = 60;
  LogRig rig({1, 2}, 4);
  const auto context = rig.Win();
  const auto log = rig.Open(*context);
  Bytes effects;
  Bytes entry;
  AppendEffect(effects, {.kind = EffectKind::kPutString, .key = "k", .value = Bytes(kMiB, 'x')});
  AppendEntry(entry, 1, effects);
  std::vector<Chunk> chunks;
  std::vector<RunPtr> runs;
  for (Position position = 1; position <= kEntries; ++position) {
    runs.push_back(std::make_shared<const harbor::Run>(ParseRun(position, entry)));
    chunks.push_back(CompressedChunk(*runs.back()));
  }
  rig.world.Run(log->entries.Append(std::move(chunks), std::move(runs)));
  log->entries.Forget(kEntries);

  for (Position next = 1; next <= kEntries;) {
    const auto read = rig.world.Run(log->entries.Read(next, kMiB, Priority::kRead));
    ASSERT_EQ(read.front()->first, next);
    EXPECT_LT(read.size(), 10);
    next = read.back()->last + 1;
  }
}

}  // namespace
}  // namespace harbor
