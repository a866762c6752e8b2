#include "log/directory/salvage.h"

#include <algorithm>
#include <set>

namespace harbor {
namespace {

bool Contains(std::span<const CopyId> lost, const CopyId& extent) {
  return std::ranges::find(lost, extent) != lost.end();
}

Position LastReachedFrom(Position low, const DirectoryState& state, std::span<const CopyId> lost) {
  const Position most = state.rewind_to.value_or(UINT64_MAX);
  for (const Segment& segment : state.segments) {
    if (segment.last > low && Contains(lost, segment.extent)) {
      return std::min(most, segment.first - 1);
    }
  }
  return most;
}

}  // namespace

std::optional<Salvage> PlanSalvage(const DirectoryState& state, std::span<const CopyId> lost) {
  std::set<std::string> broken;  // The files of the checkpoint in hand that have lost extents.
  const auto note = [&](const std::string& name, const StoredFile* file) {
    const auto is_lost = [lost](const CopyId& extent) { return Contains(lost, extent); };
    broken.erase(name);
    if (file != nullptr && std::ranges::any_of(file->extents, is_lost)) broken.insert(name);
  };
  for (const auto& [name, file] : state.files) {
    note(name, &file);
  }
  std::optional<Salvage> best;
  for (size_t index = state.checkpoints.size(); index-- > 0;) {
    const Checkpoint& checkpoint = state.checkpoints[index];
    for (const auto& [name, file] : checkpoint.differences) {
      note(name, file ? &*file : nullptr);
    }
    const Position last = LastReachedFrom(checkpoint.low, state, lost);
    if (broken.empty() && last >= checkpoint.high.position && last > (best ? best->last : 0)) {
      best = {index, last};
    }
  }
  return best;
}

void ApplySalvage(DirectoryState& state, const Salvage& salvage, std::span<const CopyId> lost) {
  state.RestoreCheckpoint(UINT64_MAX);
  while (state.checkpoints.size() > salvage.checkpoint + 1) {
    state.checkpoints.pop_back();
    state.RestoreCheckpoint(UINT64_MAX);
  }
  Edit::Trim trim{state.settings.version, static_cast<uint32_t>(salvage.checkpoint)};
  for (const Segment& segment : state.segments) {
    if (segment.last <= state.checkpoints.back().low && Contains(lost, segment.extent)) {
      trim.through = segment.last;
    }
  }
  // A log that is going back takes no trims. The sweep finds the copies that this lets go of.
  state.rewind_to.reset();
  // No peer has confirmed what this trim takes.
  const auto confirmed = state.trimmed_for;
  state.Apply({.trim = trim});
  state.trimmed_for = confirmed;
  if (salvage.last == UINT64_MAX) return;
  state.rewind_to = salvage.last;
  state.grant = {};
}

void DropLostRecords(DirectoryState& state, std::span<const CopyId> lost) {
  for (const Segment& segment : std::exchange(state.segments, {})) {
    if (!Contains(lost, segment.extent)) {
      state.segments.push_back(segment);
      continue;
    }
    state.log_bytes -= state.extents.Take(segment.extent).payload_bytes;
    // Each segment must start where the one before ends.
    (state.segments.empty() ? state.trimmed.position : state.segments.back().last) = segment.last;
  }
}

}  // namespace harbor
