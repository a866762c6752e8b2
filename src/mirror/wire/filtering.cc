#include "mirror/wire/filtering.h"

#include "log/state/kept_effects.h"

namespace harbor {

Run JoinFiltered(std::span<const RunPtr> runs, const Filter& filter) {
  Run joined{runs.front()->first, runs.back()->last, runs.front()->first_time_ms,
             runs.back()->last_time_ms};
  for (const RunPtr& run : runs) {
    AppendKeptEffects(joined.entries, run->entries, [&](const Effect& effect) {
      return effect.kind == EffectKind::kNoteSlot || filter.Keeps(effect.key);
    });
  }
  return joined;
}

}  // namespace harbor
