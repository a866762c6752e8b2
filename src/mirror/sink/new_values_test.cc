#include "mirror/sink/new_values.h"

#include <gtest/gtest.h>

#include "log/state/overlay.h"
#include "log/state/patch.h"
#include "log/state/row_map.h"

namespace harbor {
namespace {

Bytes EntryOf(const std::vector<Effect>& effects) {
  Bytes encoded;
  for (const Effect& effect : effects) {
    AppendEffect(encoded, effect);
  }
  Bytes entry;
  AppendEntry(entry, 1, encoded);
  return entry;
}

Effect Put(BytesView key, BytesView value, WallMs expires_ms = 0) {
  return {.kind = EffectKind::kPutString, .key = key, .value = value, .deadline = {expires_ms, 0}};
}

std::shared_ptr<const Snapshot> RowsAfter(Bytes entries) {
  const auto run = std::make_shared<const Run>(ParseRun(1, std::move(entries)));
  return Overlay(EmptySnapshot(), std::vector{run}, run->last);
}

TEST(NewValues, AreAllButShortStringsThatAreHeldAlready) {
  const Bytes longer(kMaxWholeStringBytes + 1, 'v');
  const auto rows = RowsAfter(EntryOf({Put("a", "v"), Put("long", longer)}));
  const Bytes harmless =
      EntryOf({}) + EntryOf({{EffectKind::kDeleteString, "b"}}) + EntryOf({Put("a", "v", 9)});
  EXPECT_TRUE(FirstValueMayBeHeld(harmless));
  EXPECT_EQ(CountBeforeNewValue(harmless, *rows), 3);
  for (const Effect& value :
       {Put("a", "w", 9), Put("b", "v", 9), Put("long", longer),
        Effect{EffectKind::kPutField, "a", "f", "v"},
        Effect{.kind = EffectKind::kPutExpiry, .key = "long", .size = longer.size()}}) {
    const Bytes entries = harmless + EntryOf({Put("a", "v"), value}) + harmless;
    EXPECT_EQ(CountBeforeNewValue(entries, *rows), 3);
  }
  EXPECT_FALSE(FirstValueMayBeHeld(EntryOf({})));
  EXPECT_FALSE(FirstValueMayBeHeld(EntryOf({Put("long", longer)}) + harmless));
}

}  // namespace
}  // namespace harbor
