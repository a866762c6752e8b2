#pragma once

#include "log/state/entry.h"

namespace harbor {

// Appends these encoded entries with only the effects for which `keeps(const Effect&)` holds. An
// entry that is left with none stays, so all keep their positions and times.
template <class Keeps>
void AppendKeptEffects(Bytes& out, BytesView entries, Keeps keeps) {
  Bytes kept;
  while (auto entry = TakeEntry(entries)) {
    kept.clear();
    while (const auto effect = TakeEffect(entry->effects)) {
      if (keeps(*effect)) AppendEffect(kept, *effect);
    }
    AppendEntry(out, entry->time_ms, kept);
  }
}

}  // namespace harbor
