#include "log/state/entry.h"

#include <gtest/gtest.h>

#include <random>

#include "log/state/engine.h"
#include "log/state/entry_json.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

using namespace std::string_literals;
using enum EffectKind;

Bytes EntryOf(WallMs time_ms, const std::vector<Effect>& list) {
  Bytes effects;
  for (const Effect& effect : list) {
    AppendEffect(effects, effect);
  }
  Bytes entry;
  AppendEntry(entry, time_ms, effects);
  return entry;
}

Bytes EntryOfEveryKind() {
  return EntryOf(300, {{.kind = kPutString, .key = "a", .value = "1", .deadline = 400},
                       {.kind = kDeleteString, .key = "b"},
                       {.kind = kPutHash, .key = "c", .field_count = 2},
                       {.kind = kDeleteHash, .key = "d"},
                       {.kind = kPutField, .key = "e", .field = "f", .value = "2"},
                       {.kind = kDeleteField, .key = "g", .field = ""},
                       {.kind = kDeleteFields, .key = "h"}});
}

template <class Action>
bool IsCorrupt(Action action) {
  try {
    action();
    return false;
  } catch (const Error& error) {
    return error.fault() == Fault::kCorrupt;
  }
}

bool IsRejected(Bytes entries) {
  return IsCorrupt([&] { ParseRun(1, entries); });
}

TEST(Entry, HasAFixedEncoding) {
  EXPECT_EQ(EntryOfEveryKind(),
            "\xac\x02\x1f\x81\1a\1"
            "1\x90\x03\2\1b\3\1c\2\4\1d\5\1e\1f\1"
            "2\6\1g\0\7\1h"s);
}

TEST(Entry, PatchesAndDeadlinesHaveAFixedEncoding) {
  const Bytes entry =
      EntryOf(1, {{.kind = kPutRange, .key = "k", .value = "v", .offset = 2, .size = 5},
                  {.kind = kPutExpiry, .key = "k", .deadline = 6, .size = 5},
                  {.kind = kPutHash, .key = "h", .field_count = 1, .names = "\1n"},
                  {.kind = kPutDeadline, .key = "h", .due_ms = 7},
                  {.kind = kDeleteDeadline, .key = "h", .due_ms = 4},
                  {.kind = kPutFiledBelow, .value = "i"}});
  EXPECT_EQ(entry, "\1\x1f\x08\1k\1v\2\5\x89\1k\5\6\x43\1h\1\2\1n\x0a\1h\7\x0b\1h\4\x0c\0\1i"s);
  BytesView rest = entry;
  EXPECT_EQ(EntryToJson(3, *TakeEntry(rest))["effects"].dump(),
            R"([{"op":"set_range","key":"k","offset":2,"value":"v"},)"
            R"({"op":"set_expiry","key":"k","expires_ms":6},)"
            R"({"op":"set_hash","key":"h","field_count":1}])");
}

TEST(Entry, AddsTwelveBytesToAPayment) {
  const Bytes key(24, 'k');
  const Bytes value(146, 'v');
  EXPECT_EQ(EntryOf(1'800'000'000'000, {{.kind = kPutString, .key = key, .value = value}}).size(),
            170 + 12);
}

TEST(Entry, ARunKnowsItsPositionsAndTimes) {
  const auto run = ParseRun(7, EntryOf(5, {}) + EntryOfEveryKind() + EntryOf(301, {}));
  EXPECT_EQ(std::tuple(run.first, run.last, run.first_time_ms, run.last_time_ms),
            std::tuple(7, 9, 5, 301));
  EXPECT_TRUE(IsRejected(EntryOf(6, {}) + EntryOf(5, {})));
}

TEST(Entry, EveryTruncationIsRejected) {
  const Bytes entry = EntryOfEveryKind();
  for (size_t size = 0; size < entry.size(); ++size) {
    EXPECT_TRUE(IsRejected(entry.substr(0, size))) << size;
  }
}

TEST(Entry, BadEffectsAreRejected) {
  const Bytes long_key(kMaxKeyBytes + 1, 'k');
  const Bytes long_value(kMaxValueBytes + 1, 'v');
  EXPECT_TRUE(IsRejected(EntryOf(1, {{.kind = kDeleteString, .key = long_key}})));
  EXPECT_TRUE(IsRejected(EntryOf(1, {{.kind = kDeleteField, .field = long_key}})));
  EXPECT_TRUE(IsRejected(EntryOf(1, {{.kind = kPutString, .value = long_value}})));
  EXPECT_TRUE(IsRejected(EntryOf(1, {{.kind = kPutHash, .field_count = 0}})));
  EXPECT_TRUE(IsRejected("\1\2\0\0"s));  // Below the first kind.
  EXPECT_TRUE(IsRejected("\1\2"s + char{kEffectKinds.size() + 1} + '\0'));
  EXPECT_TRUE(IsRejected(EntryOf(1, {{.kind = kPutList, .field_count = 0}})));
  EXPECT_TRUE(IsRejected(EntryOf(1, {{.kind = kPutHash, .field_count = 2, .names = "\1f"}})));
  EXPECT_TRUE(IsRejected(EntryOf(1, {{.kind = kPutRange, .value = "ab", .offset = 2, .size = 3}})));
  EXPECT_TRUE(IsRejected(EntryOf(1, {{.kind = kPutExpiry, .size = kMaxValueBytes + 1}})));
  EXPECT_TRUE(IsRejected("\1\3\x82\0\1"s));             // A delete that expires.
  EXPECT_TRUE(IsRejected("\1\4\x81\0\0\0"s));           // Expires, at 0.
  EXPECT_TRUE(IsRejected("\x81\0\0"s));                 // A padded number.
  EXPECT_TRUE(IsRejected(Bytes(9, '\xff') + "\1\0"s));  // A negative time.
  const Effect largest{.kind = kPutString, .value = BytesView(long_value).substr(1)};
  EXPECT_FALSE(IsRejected(EntryOf(1, {largest})));
  EXPECT_TRUE(IsRejected(EntryOf(1, {largest, largest})));
}

TEST(Entry, WhateverIsAcceptedEncodesBackToTheSameBytes) {
  std::mt19937 random(1);
  int accepted = 0;
  for (int round = 0; round < 20000; ++round) {
    Bytes bytes = EntryOfEveryKind();
    bytes[random() % bytes.size()] = static_cast<char>(random());
    if (IsRejected(bytes)) continue;
    ++accepted;
    Bytes again;
    for (BytesView rest = bytes; auto entry = TakeEntry(rest);) {
      std::vector<Effect> effects;
      ForEachEffect(entry->encoded, [&](const Effect& effect) { effects.push_back(effect); });
      again += EntryOf(entry->time_ms, effects);
    }
    ASSERT_EQ(again, bytes);
  }
  EXPECT_GT(accepted, 1000);
}

TEST(EntryJson, TextStaysTextAndTheRestIsBase64) {
  const Bytes bytes =
      EntryOf(9, {{.kind = kPutString, .key = "é\n", .value = "\xff\xfe", .deadline = 12},
                  {.kind = kDeleteField, .key = "\xed\xa0\x80", .field = "\xc0\x80"}});
  BytesView rest = bytes;
  EXPECT_EQ(EntryToJson(3, *TakeEntry(rest)).dump(),
            R"({"position":3,"time_ms":9,"effects":[)"
            R"({"op":"set","key":"é\n","value_base64":"//4=","expires_ms":12},)"
            R"({"op":"delete_field","key_base64":"7aCA","field_base64":"wIA="}]})");
}

TEST(Rows, GiveBackTheirKeyAndExpiry) {
  const std::vector<Effect> effects = {
      {.kind = kPutString, .key = "k", .value = "v", .deadline = 300},
      {.kind = kPutHash, .key = "k", .field_count = 5, .deadline = 300},
      {.kind = kPutField, .key = "k", .field = "f", .value = "v"}};
  const Rows expected = {{"sk", "\xac\2v"}, {"hk", "\xac\2\5"}, {"f\1kf", "v"}};
  for (size_t i = 0; i < effects.size(); ++i) {
    RowChange change;
    change.Assign(effects[i]);
    const Bytes value = change.value_head + Bytes(change.value_tail);
    EXPECT_EQ(std::pair(change.key, value), expected[i]);
    const Row row = ParseRow(change.key, value);
    const Effect& effect = effects[i];
    EXPECT_EQ(
        std::tie(row.key, row.field, row.value, row.field_count, row.deadline),
        std::tie(effect.key, effect.field, effect.value, effect.field_count, effect.deadline));
    EXPECT_FALSE(IsDroppable(change.key, value, 299));
    EXPECT_EQ(IsDroppable(change.key, value, 300), effect.kind == kPutString);
  }
}

TEST(Rows, MalformedOnesAreRejected) {
  const Rows bad = {{"", ""},        {"xk", "\0"s},     {"sk", ""},  {"hk", "\0"s},
                    {"hk", "\0\0"s}, {"hk", "\0\1\1"s}, {"f\5k", ""}};
  for (const auto& row : bad) {
    EXPECT_TRUE(IsCorrupt([&] { ParseRow(row.first, row.second); })) << row.first;
  }
}

}  // namespace
}  // namespace harbor
