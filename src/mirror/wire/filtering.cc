#include "mirror/wire/filtering.h"

namespace harbor {
namespace {

void AppendFiltered(Bytes& out, BytesView entries, const Filter& filter) {
  Bytes kept;
  while (auto entry = TakeEntry(entries)) {
    kept.clear();
    while (const auto effect = TakeEffect(entry->effects)) {
      if (effect->kind == EffectKind::kNoteSlot || filter.Keeps(effect->key))
        AppendEffect(kept, *effect);
    }
    AppendEntry(out, entry->time_ms, kept);
  }
}

}  // namespace

Run JoinFiltered(std::span<const RunPtr> runs, const Filter& filter) {
  Run joined{runs.front()->first, runs.back()->last, runs.front()->first_time_ms,
             runs.back()->last_time_ms};
  for (const RunPtr& run : runs) {
    AppendFiltered(joined.entries, run->entries, filter);
  }
  return joined;
}

}  // namespace harbor
