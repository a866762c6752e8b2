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
  // Not in an export. The date from which the key, as the whole write leaves it, is gone.
  WallMs ends_ms = 0;
  Added<bool> is_unfinished;  // Of a header. See log/state/unfinished.h.

  bool IsHeader() const { return TraitsOf(kind).row == RowKind::kHash; }
  HARBOR_FIELDS(kind, key, name, consumer, place, id.ms, id.sequence, value, count, date_ms,
                ends_ms, is_unfinished);
};
using ExportedEffects = std::vector<ExportedEffect>;

// The reverse of what EntryToJson does for "effects". Throws kInvalid.
ExportedEffects ParseEffects(const nlohmann::ordered_json& effects);

// The type of key whose member an effect puts or deletes, or kNone.
KeyType OwnerOf(EffectKind kind);

// In order, and each once.
std::vector<Bytes> KeysOf(const ExportedEffects& effects);

}  // namespace harbor
