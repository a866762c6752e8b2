#include "log/state/own_slots.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "log/state/overlay.h"
#include "log/state/scan_page.h"
#include "log/state/slot_note.h"
#include "log/state/sweep.h"
#include "testkit/fakes/sample_effect.h"
#include "testkit/fakes/test_errors.h"

namespace harbor {
namespace {

std::shared_ptr<const SlotSet> SlotsOf(std::initializer_list<BytesView> keys) {
  const auto slots = std::make_shared<SlotSet>();
  for (const BytesView key : keys) {
    slots->set(SlotOf(key));
  }
  return slots;
}

// An entry for each effect, the last of them at 5 s.
Run RunOf(const std::vector<Effect>& effects) {
  Bytes entries;
  for (size_t i = 0; i < effects.size(); ++i) {
    Bytes encoded;
    AppendEffect(encoded, effects[i]);
    AppendEntry(entries, i + 1 < effects.size() ? 1 : 5000, encoded);
  }
  return ParseRun(1, std::move(entries));
}

std::shared_ptr<const Snapshot> StateAfter(const Run& run) {
  return Overlay(EmptySnapshot(), {std::make_shared<Run>(run)}, run.last);
}

// They point into `keys`.
std::vector<Effect> Puts(const std::vector<Bytes>& keys) {
  std::vector<Effect> puts(keys.size(), {.kind = EffectKind::kPutString, .value = "v"});
  for (size_t i = 0; i < keys.size(); ++i) {
    puts[i].key = keys[i];
  }
  return puts;
}

RowVisitor Into(Rows& rows) {
  return [&rows](BytesView key, BytesView value) {
    rows.emplace_back(key, value);
    return true;
  };
}

Rows AllOf(const Snapshot& state) {
  Rows rows;
  state.Scan("", "", Into(rows));
  return rows;
}

TEST(OwnSlots, RowsAreThoseThatTheOwnEntriesMakeWithEveryKindOfEffect) {
  const std::vector<BytesView> keys = {"a", "b", "{a}1", "{b}1", "c{a}", "d", ""};
  const auto own = SlotsOf({"a", "d"});
  std::deque<SampleEffect> samples;
  for (const KindTraits& traits : kEffectKinds) {
    samples.emplace_back(traits);
  }
  size_t shown = 0;
  size_t hidden = 0;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<Effect> effects;
    while (effects.size() < 100) {
      Effect effect = samples[random() % samples.size()].effect;
      effect.key = effect.kind == EffectKind::kPutFiledBelow ? "" : keys[random() % keys.size()];
      if (IsPatch(effect.kind)) effects.push_back({EffectKind::kPutString, effect.key, {}, "old"});
      effects.push_back(effect);
    }
    const harbor::Run run = RunOf(effects);
    const harbor::Run kept = OwnEntries(run, *own);
    const harbor::Run parsed = ParseRun(kept.first, kept.entries);
    ASSERT_EQ(std::tie(parsed.last, parsed.last_time_ms), std::tie(run.last, run.last_time_ms));

    const auto rows = OwnRows(StateAfter(run), own);
    const Rows expected = AllOf(*StateAfter(kept));
    ASSERT_EQ(AllOf(*rows), expected) << seed;
    for (const auto& [key, value] : expected) {
      ASSERT_EQ(rows->Get(key), value);
    }
    shown += expected.size();
    hidden += AllOf(*StateAfter(run)).size() - expected.size();
  }
  EXPECT_GT(shown, 2000);
  EXPECT_GT(hidden, 2000);
}

TEST(OwnSlots, ANoteOfASlotGoesOnlyToThatSlotsLog) {
  const auto note = [](uint16_t slot) {
    const Bytes value{static_cast<char>(slot >> 8), static_cast<char>(slot)};
    const harbor::Run run = RunOf({{.kind = EffectKind::kNoteSlot, .value = value}});
    return OwnEntries(run, *SlotsOf({"a", ""})).entries == run.entries;
  };
  EXPECT_TRUE(note(SlotOf("a")));
  EXPECT_FALSE(note(SlotOf("b")));
  EXPECT_FALSE(note(UINT16_MAX));
}

TEST(OwnSlots, AForeignKeyIsNeverSaidToBeMissing) {
  const auto rows = OwnRows(StateAfter(RunOf(Puts({"a", "b"}))), SlotsOf({"a"}));
  EXPECT_EQ(rows->Get(RowKey(RowKind::kString, "{a}missing")), std::nullopt);
  EXPECT_TRUE(rows->KnownAbsent(RowKey(RowKind::kString, "{a}missing")));
  for (const BytesView key : {"b", "{b}missing"}) {
    const Bytes row = RowKey(RowKind::kString, key);
    EXPECT_TRUE(FailedWith(Attempt([&] { rows->Get(row); }), Fault::kNotOwner));
    EXPECT_FALSE(rows->KnownAbsent(row));
    EXPECT_TRUE(rows->GetMany({row}).empty());
    EXPECT_TRUE(rows->GetCached({row}).empty());
  }
}

TEST(OwnSlots, PagesEndAmongForeignRowsAndMissNoOwnOne) {
  std::vector<Bytes> keys = {"{a}1", "{d}1"};
  for (int i = 0; i < 1000; ++i) {
    keys.push_back(fmt::format("{{b}}{}", i));
  }
  const auto rows = OwnRows(StateAfter(RunOf(Puts(keys))), SlotsOf({"a", "d"}));
  Rows found;
  size_t pages = 0;
  for (std::optional<Bytes> from = ""; from; ++pages) {
    from = ScanPage(*rows, *from, "", 100, Into(found));
  }
  EXPECT_GE(pages, 10);
  EXPECT_EQ(found.size(), 2);
  EXPECT_EQ(found, AllOf(*rows));
  EXPECT_EQ(rows->EstimateRows(RowKind::kString), 2);
}

TEST(OwnSlots, ManyRowsAreEstimatedFromASample) {
  std::vector<Bytes> keys(20'000);
  const auto own = std::make_shared<SlotSet>(~SlotSet() >> (kSlots / 4 * 3));
  double own_keys = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    keys[i] = fmt::format("pay{}", i);
    own_keys += own->test(SlotOf(keys[i])) ? 1 : 0;
  }
  const auto rows = OwnRows(StateAfter(RunOf(Puts(keys))), own);
  EXPECT_NEAR(rows->EstimateRows(RowKind::kString), own_keys, own_keys / 10);
}

TEST(OwnSlots, NoForeignCollectionIsSwept) {
  const auto all = StateAfter(RunOf({{.kind = EffectKind::kPutDeadline, .key = "b", .due_ms = 9}}));
  const Bytes from = DeadlineRowKey(0, "");
  EXPECT_TRUE(Sweep::OfDeadlines(*OwnRows(all, SlotsOf({"a"})), from).empty());
  EXPECT_FALSE(Sweep::OfDeadlines(*OwnRows(all, SlotsOf({"b"})), from).empty());
}

}  // namespace
}  // namespace harbor
