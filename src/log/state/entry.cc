#include "log/state/entry.h"

#include <limits>

#include "core/base/varint.h"
#include "log/state/field_names.h"
#include "log/state/patched_strings.h"

namespace harbor {
namespace {

using enum KindTraits::Flag;

constexpr uint8_t kExpiresFlag = 0x80;
constexpr uint8_t kNamesFlag = 0x40;
static_assert(kEffectKinds.size() < kNamesFlag);
constexpr uint64_t kMaxNumber = std::numeric_limits<int64_t>::max();

uint64_t TakePositive(BytesView& in, std::string_view what) {
  const uint64_t value = TakeVarint(in, kMaxNumber, what);
  if (value == 0) Fail(Fault::kCorrupt, "{} is 0", what);
  return value;
}

BytesView TakeNames(BytesView& in, uint64_t field_count) {
  const BytesView names = TakeSized(in, kMaxFieldNamesBytes, "the length of a hash's names");
  if (names.empty()) Fail(Fault::kCorrupt, "a hash's names are missing");
  CheckFieldNames(names, field_count);
  return names;
}

void TakeRange(BytesView& in, Effect& effect) {
  if (TraitsOf(effect.kind).Has(kOffset))
    effect.offset = TakeVarint(in, kMaxValueBytes, "an offset");
  effect.size = TakeVarint(in, kMaxValueBytes, "a string's size");
  if (effect.offset + effect.value.size() > effect.size) {
    Fail(Fault::kCorrupt, "a range lies outside its string");
  }
}

}  // namespace

uint64_t TakeMemberCount(BytesView& in, KeyType type) {
  return type == KeyType::kStream ? TakeVarint(in, kMaxNumber, "a stream's length")
                                  : TakePositive(in, "a field count");
}

void AppendEffect(Bytes& effects, const Effect& effect) {
  const KindTraits& traits = TraitsOf(effect.kind);
  const bool expires = traits.Has(kDeadline) && !effect.deadline.never();
  const bool named = traits.Has(kNames) && !effect.names.empty();
  effects.push_back(static_cast<char>(Raw(effect.kind) | (expires ? kExpiresFlag : 0) |
                                      (named ? kNamesFlag : 0)));
  AppendSized(effects, effect.key);
  if (traits.Has(kField)) AppendSized(effects, effect.field);
  if (traits.Has(kValue)) AppendSized(effects, effect.value);
  if (traits.Has(kCount)) AppendVarint(effects, effect.field_count);
  if (named) AppendSized(effects, effect.names);
  if (traits.Has(kSummary)) AppendSized(effects, effect.summary);
  if (traits.Has(kOffset)) AppendVarint(effects, effect.offset);
  if (traits.Has(kSize)) AppendVarint(effects, effect.size);
  if (traits.Has(kDueTime)) AppendVarint(effects, effect.due_ms);
  if (expires) AppendDeadline(effects, effect.deadline);
}

void AppendEntry(Bytes& run, WallMs time_ms, BytesView effects) {
  HARBOR_CHECK(time_ms >= 0);
  AppendVarint(run, time_ms);
  AppendSized(run, effects);
}

std::optional<Entry> TakeEntry(BytesView& run) {
  if (run.empty()) return std::nullopt;
  BytesView rest = run;
  Entry entry;
  entry.time_ms = TakeVarint(rest, kMaxNumber, "an entry's time");
  entry.effects = TakeSized(rest, kMaxEffectsBytes, "an entry's length");
  entry.encoded = run.substr(0, run.size() - rest.size());
  run = rest;
  return entry;
}

std::optional<Effect> TakeEffect(BytesView& effects) {
  if (effects.empty()) return std::nullopt;
  const auto tag = static_cast<uint8_t>(effects[0]);
  const bool expires = (tag & kExpiresFlag) != 0;
  const bool named = (tag & kNamesFlag) != 0;
  Effect effect{.kind = static_cast<EffectKind>(tag & ~(kExpiresFlag | kNamesFlag))};
  if (!IsKnown(effect.kind) || (expires && !TraitsOf(effect.kind).Has(kDeadline)) ||
      (named && !TraitsOf(effect.kind).Has(kNames))) {
    Fail(Fault::kCorrupt, "an effect has the unknown kind {}", tag);
  }
  const KindTraits& traits = TraitsOf(effect.kind);
  BytesView rest = effects.substr(1);
  effect.key = TakeSized(rest, kMaxKeyBytes, "a key's length");
  if (traits.Has(kField)) effect.field = TakeSized(rest, kMaxFieldBytes, "a field's length");
  if (traits.Has(kValue)) effect.value = TakeSized(rest, kMaxValueBytes, "a value's length");
  if (traits.Has(kCount)) effect.field_count = TakeMemberCount(rest, traits.type);
  if (named) effect.names = TakeNames(rest, effect.field_count);
  if (traits.Has(kSummary))
    effect.summary = TakeSized(rest, kMaxSummaryBytes, "a summary's length");
  if (traits.Has(kSize)) TakeRange(rest, effect);
  if (traits.Has(kDueTime)) effect.due_ms = TakePositive(rest, "a deadline");
  if (expires) effect.deadline = TakeDeadline(rest);
  if (expires && effect.deadline.never()) Fail(Fault::kCorrupt, "an expiry time is 0");
  effects = rest;
  return effect;
}

Run ParseRun(Position first, Bytes entries) {
  if (entries.empty()) Fail(Fault::kCorrupt, "a run has no entries");
  Run run{.first = first, .last = first - 1};
  PatchedStrings patched;
  BytesView rest = entries;
  while (auto entry = TakeEntry(rest)) {
    if (entry->time_ms < run.last_time_ms) {
      Fail(Fault::kCorrupt, "entry {} is older than the one before it", run.last + 1);
    }
    if (++run.last == first) run.first_time_ms = entry->time_ms;
    run.last_time_ms = entry->time_ms;
    while (const auto effect = TakeEffect(entry->effects)) {
      patched.Note(*effect);
    }
  }
  run.patched_bytes = patched.bytes();
  run.entries = std::move(entries);
  return run;
}

}  // namespace harbor
