#pragma once

// A note for all keys of a slot, in place of so many for single keys that the entry would be large.

#include "core/base/slots.h"
#include "log/state/transaction.h"

namespace harbor {

inline void NoteWholeSlot(Transaction& data, uint16_t slot) {
  const Bytes value{static_cast<char>(slot >> 8), static_cast<char>(slot)};
  data.AddNote({.kind = EffectKind::kNoteSlot, .value = value});
}

// Empty for any other effect.
inline std::optional<uint16_t> NotedSlot(const Effect& effect) {
  if (effect.kind != EffectKind::kNoteSlot || effect.value.size() != 2) return std::nullopt;
  return static_cast<uint8_t>(effect.value[0]) << 8 | static_cast<uint8_t>(effect.value[1]);
}

}  // namespace harbor
