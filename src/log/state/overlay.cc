#include "log/state/overlay.h"

#include "log/state/row_map.h"

namespace harbor {

std::shared_ptr<const Snapshot> Overlay(std::shared_ptr<const Snapshot> base,
                                        const std::vector<std::shared_ptr<const Run>>& runs,
                                        Position through) {
  Applied applied = base->applied();
  if (applied.position == through) return base;
  auto changes = std::make_shared<RowMap>();
  for (const auto& run : runs) {
    if (run->last <= applied.position) continue;
    if (run->first > applied.position + 1) break;
    BytesView rest = run->entries;
    for (Position position = run->first; position <= std::min(run->last, through); ++position) {
      const Entry entry = TakeEntry(rest).value();
      if (position <= applied.position) continue;
      ForEachEffect(entry.encoded, [&](const Effect& effect) { changes->Apply(effect); });
      applied = {position, entry.time_ms};
    }
  }
  if (applied.position != through) {
    Fail(Fault::kInvalid, "a snapshot at {} cannot be rolled forward to {}: it got to {}",
         base->applied().position, through, applied.position);
  }
  return Layered(std::move(base), std::move(changes), applied);
}

}  // namespace harbor
