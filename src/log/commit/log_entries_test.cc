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
  std::vector<Unpacked> batch;
  for (Position position = 1; position <= kEntries; ++position) {
    const auto run = std::make_shared<const harbor::Run>(ParseRun(position, entry));
    batch.push_back({CompressedChunk(*run), run});
  }
  rig.world.Run(log->entries.Append(std::move(batch)));
  log->entries.Forget(kEntries);

  for (Position next = 1; next <= kEntries;) {
    const auto read = rig.world.Run(log->entries.Read(next, kMiB, Priority::kRead));
    ASSERT_EQ(read.front()->first, next);
    EXPECT_LT(read.size(), 10);
    next = read.back()->last + 1;
  }
}

// A second store may be waiting for its turn, with later entries or with none.
TEST(LogEntries, StoresNothingBehindAStripeThatWasFenced) {
  for (const bool has_later : {true, false}) {
    LogRig rig({1, 2}, 4);
    const auto context = rig.Win();
    const TakenOver taken = rig.world.Run(TakeOver(*context));
    const auto entered = rig.world.tester().Enter();
    LogEntries entries(*context, *taken.directory, taken.writer.get(), {});
    rig.world.RunFor(1s);
    Bytes entry;
    AppendEntry(entry, 1, "");
    const auto append = [&](Position position) {
      const auto run = std::make_shared<const harbor::Run>(ParseRun(position, entry));
      return rig.world.Attempt(entries.Append({{PlainChunk(*run), run}}));
    };
    ASSERT_TRUE(append(1).ok());

    // The heir's fence has reached only half of the holders.
    const auto heir = rig.Win();
    const Extent open = taken.writer->open();
    for (const Holder& holder : std::span(open.holders).first(2)) {
      rig.world.Run(rig.cluster.Call(holder.node, FenceLog{heir->claim.epoch(), holder.copy}));
    }
    EXPECT_TRUE(append(2).Is(Fault::kFenced));
    EXPECT_TRUE((has_later ? append(3) : rig.world.Attempt(entries.Store())).Is(Fault::kFenced));
    EXPECT_EQ(taken.writer->open().id, open.id);
    rig.world.RunFor(100ms);
    EXPECT_LT(rig.world.Run(TakeOver(*heir)).writer->end().position, 3);
  }
}

}  // namespace
}  // namespace harbor
