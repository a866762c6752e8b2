#include "log/owner/way_back.h"

#include <algorithm>
#include <ranges>

namespace harbor {
namespace {

// A live source sends a heartbeat, or tries again, well within this.
constexpr Duration kSilentSource = 5s;
// For the trims that the cut's last move allowed.
constexpr Duration kFreeingTime = 500ms;
// Long enough to have heard of a later cut, if there were one.
constexpr Duration kTwoPublications = 2s;

}  // namespace

bool HoldsUpSource(const WayBackFacts& facts, Instant now) {
  if (now >= facts.batch_offered_at + kSilentSource) return false;
  if (now >= facts.stuck_since + kStuckCut) return true;
  const Duration wait = kFreeingTime + (facts.cut_is_at_end ? 0s : kTwoPublications);
  // The cut also stops when the source dies, which is when it is needed. So an offer must follow.
  return facts.trims_make_room && facts.batch_offered_at >= facts.stuck_since + wait;
}

uint64_t BytesOfWayBack(const DirectoryState& state, Position flushed) {
  const auto has_files = [](const auto& pin) { return !pin.files.empty(); };
  if (state.settings.KeptHistory().floor_ms > 0 || !state.past.stretches.empty() ||
      std::ranges::any_of(state.past.pins | std::views::values, has_files)) {
    return 0;
  }
  uint64_t bytes = 0;
  for (const Checkpoint& checkpoint : state.checkpoints) {
    for (const auto& [name, file] : checkpoint.differences) {
      if (file && !state.files.contains(name)) bytes += file->size;
    }
  }
  // A backup's hold may keep the entries.
  if (!state.past.pins.empty()) return bytes;
  for (const Segment& segment : state.segments) {
    if (segment.last > flushed) break;
    if (const auto extent = state.extents.Find(segment.extent)) bytes += extent->payload_bytes;
  }
  return bytes;
}

}  // namespace harbor
