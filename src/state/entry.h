#pragma once

// An entry is the effects of one command or transaction, with a time. Applying it needs no reads,
// and applying a run of entries again, in order, changes nothing. One with no effects is a
// heartbeat or was filtered. Encoded entries are self-contained, so runs are cut and joined as
// plain bytes.

#include <optional>
#include <span>
#include <vector>

#include "base/types.h"

namespace harbor {

enum class EffectKind : uint8_t {
  kPutString = 1,  // key, value, expires_ms
  kDeleteString = 2,
  kPutHash = 3,     // key, field_count, expires_ms: the hash's header only
  kDeleteHash = 4,  // key: the header only; its fields are deleted by effects of their own
  kPutField = 5,    // key, field, value
  kDeleteField = 6,
  kDeleteFields = 7,  // key: every field
};

struct Effect {
  EffectKind kind{};
  BytesView key;
  BytesView field;
  BytesView value;
  uint64_t field_count = 0;
  WallMs expires_ms = 0;  // Absolute; 0 is never.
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
std::optional<Entry> TakeEntry(BytesView& run);
std::optional<Effect> TakeEffect(BytesView& effects);

// Consecutive entries of one log. Immutable once shared.
struct Run {
  Position first = 0;
  Position last = 0;
  WallMs first_time_ms = 0;
  WallMs last_time_ms = 0;
  Bytes entries;
};

}  // namespace harbor
