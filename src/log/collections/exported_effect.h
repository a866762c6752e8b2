#pragma once

// An effect as an export shows it: with dates for times, and with nothing that keeps an index.

#include <nlohmann/json_fwd.hpp>

#include "core/base/pack.h"
#include "log/state/entry.h"
#include "log/state/log_time.h"
#include "log/state/members.h"

namespace harbor {

// What its kind does not have is empty or 0.
struct ExportedEffect {
  EffectKind kind{};
  Bytes key;
  Bytes name;  // Of a field, a member or a group.
  Bytes consumer;
  int64_t place = 0;   // Or the offset in a string.
  MessageId id;        // Of a message, or the last of a stream or a group.
  Bytes value;         // A score or a message is encoded.
  uint64_t count = 0;  // Of members, or deliveries.
  WallMs date_ms = 0;  // Of the deadline, or when it was seen or delivered.

  bool IsHeader() const { return TraitsOf(kind).row == RowKind::kHash; }
  bool operator==(const ExportedEffect&) const = default;
  HARBOR_FIELDS(kind, key, name, consumer, place, id.ms, id.sequence, value, count, date_ms);
};
using ExportedEffects = std::vector<ExportedEffect>;

// The reverse of what EntryToJson does for "effects". Throws kInvalid.
ExportedEffects ParseEffects(const nlohmann::ordered_json& effects);

// In order, and each once.
std::vector<Bytes> KeysOf(const ExportedEffects& effects);

// Whether an entry with the effects `found`, written at `date_ms`, is what Reapply makes of `lost`.
// If those are a key's `rows`, it need not repeat the members that were there.
bool IsSameWrite(const ExportedEffects& lost, bool rows, const ExportedEffects& found,
                 WallMs date_ms);

}  // namespace harbor
