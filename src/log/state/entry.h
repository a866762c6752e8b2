#pragma once

// An entry is the effects of one command or transaction, with a time. Applying it needs no reads,
// and applying a run of entries again, in order, changes nothing. One with no effects is a
// heartbeat or was filtered. Encoded entries are self-contained, so runs are cut and joined as
// plain bytes.
//
//   entry   time_ms, length of the effects, the effects
//   effect  kind (one byte, plus 0x80 if it expires, plus 0x40 if it has names), key, [field],
//           [value], [field_count], [names], [summary], [offset], [size], [due_ms], [deadline]
//
// log/state/kinds.h says which of those each kind has.
// Numbers are varints, and strings follow their lengths. Whatever carries entries has the version.

#include <optional>
#include <span>
#include <vector>

#include "log/state/deadline.h"
#include "log/state/kinds.h"

namespace harbor {

constexpr size_t kMaxFieldBytes = kMaxKeyBytes;
constexpr size_t kMaxSummaryBytes = 128;
// The most effects that keep a whole entry, with its time and length, within kMaxEntryBytes.
constexpr size_t kMaxEffectsBytes = kMaxEntryBytes - 16;

struct Effect {
  EffectKind kind{};
  BytesView key;
  BytesView field;  // Or the name of another kind of member.
  BytesView value;
  uint64_t field_count = 0;
  Deadline deadline;
  BytesView names;  // See log/state/field_names.h.
  size_t offset = 0;
  size_t size = 0;
  WallMs due_ms = 0;
  BytesView summary;  // See log/state/members.h.
};

// Points into the run it was read from.
struct Entry {
  WallMs time_ms = 0;
  BytesView effects;  // Encoded.
  BytesView encoded;  // The whole entry.
};

void AppendEffect(Bytes& effects, const Effect& effect);
void AppendEntry(Bytes& run, WallMs time_ms, BytesView effects);

// These take one item off the front, or yield nothing at the end. They throw kCorrupt.
// TakeEntry does not look inside the effects.
std::optional<Entry> TakeEntry(BytesView& run);
std::optional<Effect> TakeEffect(BytesView& effects);
// Only a stream exists without members. Throws kCorrupt.
uint64_t TakeMemberCount(BytesView& in, KeyType type);

// Consecutive entries of one log. Immutable once shared.
struct Run {
  Position first = 0;
  Position last = 0;
  WallMs first_time_ms = 0;
  WallMs last_time_ms = 0;
  Bytes entries;
  // What their flush writes besides: see log/state/patched_strings.h. It only paces work.
  uint64_t patched_bytes = 0;
};

// Checks every entry and effect, that there is an entry, and that times never decrease. Throws
// kCorrupt.
Run ParseRun(Position first, Bytes entries);

// Calls `visit(const Effect&)` for each effect of some encoded entries.
template <class Visit>
void ForEachEffect(BytesView entries, Visit visit) {
  while (auto entry = TakeEntry(entries)) {
    while (const auto effect = TakeEffect(entry->effects)) {
      visit(*effect);
    }
  }
}

}  // namespace harbor
