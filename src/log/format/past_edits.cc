#include "log/format/past_edits.h"

#include <algorithm>

#include "log/format/past_states.h"

namespace harbor {
namespace {

// One more than this still fits, and so can let go of all.
constexpr Position kEndless = UINT64_MAX - 1;

bool IsNeeded(const Past& past, const Segment& segment) {
  // The entry at `low` is not replayed, but tells the time of that state.
  if (!past.stretches.empty() && segment.last >= past.stretches.front().low) return true;
  return std::ranges::any_of(past.pins, [&segment](const auto& named) {
    const Pin& pin = named.second;
    return std::max(pin.kept_from, segment.first) <= std::min(pin.kept_through, segment.last);
  });
}

void DropSegments(DirectoryState& state, std::span<const CopyId> lost, Loose& loose) {
  std::erase_if(state.past.segments, [&](const Segment& segment) {
    if (IsNeeded(state.past, segment) && std::ranges::count(lost, segment.extent) == 0)
      return false;
    const Extent extent = state.extents.Take(segment.extent);
    state.past.CountSegment(extent, -1);
    Add(loose, extent.holders);
    return true;
  });
}

// In that stretch, or in the oldest checkpoint if there are no more.
bool ExistsIn(const DirectoryState& state, size_t stretch, const std::string& name) {
  for (; stretch < state.past.stretches.size(); ++stretch) {
    const FileDifferences& differences = state.past.stretches[stretch].differences;
    if (differences.contains(name)) return differences.at(name).has_value();
  }
  for (const Checkpoint& checkpoint : state.checkpoints) {
    if (checkpoint.differences.contains(name)) return checkpoint.differences.at(name).has_value();
  }
  return state.files.contains(name);
}

void DropStretch(DirectoryState& state, size_t index, Loose& loose) {
  std::deque<PastStretch>& stretches = state.past.stretches;
  PastStretch dropped = std::move(stretches[index]);
  stretches.erase(stretches.begin() + static_cast<ptrdiff_t>(index));
  if (index == 0) return LetGo(state, dropped.differences, loose);
  PastStretch& before = stretches[index - 1];
  before.until_ms = std::max(before.until_ms, dropped.until_ms);
  for (auto& [name, file] : dropped.differences) {
    const auto [known, added] = before.differences.try_emplace(name);
    if (added) std::swap(known->second, file);
    LetGo(state, file, loose);
    if (!known->second && !ExistsIn(state, index, name)) before.differences.erase(known);
  }
}

}  // namespace

void RetireCheckpoints(DirectoryState& state, const Edit::Trim& trim, Loose& loose) {
  Past& past = state.past;
  if (trim.remember) past.clock = trim.remember->now;
  for (uint32_t i = 0; i < trim.checkpoints; ++i) {
    Checkpoint oldest = std::move(state.checkpoints.front());
    state.checkpoints.pop_front();
    // An empty log has no past, and may yet be seeded.
    const bool is_empty = state.checkpoints.front().high.position == 0;
    if (past.stretches.empty() && (!trim.remember || is_empty)) {
      LetGo(state, oldest.differences, loose);
      continue;
    }
    const bool begins =
        past.stretches.empty() || (i == 0 && trim.remember && trim.remember->begins_stretch &&
                                   oldest.high.position > past.stretches.back().high.position);
    const int64_t now_ms = past.clock.ran_ms;
    const int64_t since_ms = past.stretches.empty() ? now_ms : past.stretches.back().until_ms;
    past.stretches.push_back(
        {oldest.low, oldest.high, std::move(oldest.differences), since_ms, now_ms});
    if (!begins) DropStretch(state, past.stretches.size() - 1, loose);
  }
}

void RetireOldestSegment(DirectoryState& state, Loose& loose) {
  const Segment segment = state.segments.front();
  state.segments.pop_front();
  state.trimmed = {segment.last, segment.last_time_ms};
  state.log_bytes -= state.extents.at(segment.extent).payload_bytes;
  if (!IsNeeded(state.past, segment)) return Add(loose, state.extents.Take(segment.extent).holders);
  state.past.segments.push_back(segment);
  state.past.CountSegment(state.extents.at(segment.extent), 1);
}

void ApplyForgetting(DirectoryState& state, const Forgetting& forgetting, Loose& loose) {
  if (forgetting.settings_version != state.settings.version) return;
  for (size_t index = state.past.stretches.size(); index-- > 0;) {
    const Position high = state.past.stretches[index].high.position;
    if (std::ranges::count(forgetting.stretches, high) > 0) DropStretch(state, index, loose);
  }
  DropSegments(state, forgetting.lost_segments, loose);
}

void ApplyPinning(DirectoryState& state, const Pinning& pinning, Loose& loose) {
  const auto [position, term] = pinning.at;
  if (state.rewind_to || !state.history.Has(position, term)) return;
  if (pinning.backup_ms) {
    if (!KeepsEntries(state, position, kEndless)) return;
    state.past.pins[pinning.name] = {pinning.at, 0, {}, position + 1, kEndless, pinning.backup_ms};
    return DropSegments(state, {}, loose);
  }
  if (state.past.pins.contains(pinning.name)) return;
  std::optional<PastFiles> found = FilesFor(state, position);
  if (!found) return;
  Use(state, found->files);
  state.past.pins[pinning.name] = {pinning.at, found->low, std::move(found->files), found->low + 1,
                                   position};
}

void ApplyUnpinning(DirectoryState& state, const Unpinning& unpinning, Loose& loose) {
  const auto found = state.past.pins.find(unpinning.name);
  if (found == state.past.pins.end()) return;
  Pin& pin = found->second;
  if (unpinning.entries_before) {
    pin.kept_from = std::max(pin.kept_from, *unpinning.entries_before);
  } else {
    for (const auto& [name, file] : pin.files) {
      LetGo(state, file, loose);
    }
    state.past.pins.erase(found);
  }
  DropSegments(state, {}, loose);
}

}  // namespace harbor
