#include "log/format/past_states.h"

#include <algorithm>
#include <ranges>

namespace harbor {
namespace {

// Takes `files` back along a chain of checkpoints or stretches, and yields the `low` of the first
// that is not past `position`.
std::optional<Position> GoBack(StoredFiles& files, const auto& chain, Position position) {
  for (const auto& link : chain | std::views::reverse) {
    for (const auto& [name, file] : link.differences) {
      files.erase(name);
      if (file) files.emplace(name, *file);
    }
    if (link.high.position <= position) return link.low;
  }
  return std::nullopt;
}

}  // namespace

std::optional<PastFiles> FilesFor(const DirectoryState& state, Position position) {
  if (!IsWhole(state, position)) return std::nullopt;
  StoredFiles files = state.files;
  std::optional<Position> low = GoBack(files, state.checkpoints, position);
  if (!low) low = GoBack(files, state.past.stretches, position);
  if (!low || !KeepsEntries(state, *low, position)) return std::nullopt;
  return PastFiles{*low, std::move(files)};
}

bool KeepsEntries(const DirectoryState& state, Position after, Position last) {
  const std::deque<Segment>& segments = state.past.segments;
  auto segment = std::ranges::upper_bound(segments, after, {}, &Segment::last);
  for (; after < std::min(last, state.trimmed.position); after = segment++->last) {
    if (segment == segments.end() || segment->first > after + 1) return false;
  }
  return true;
}

const Segment* FindPastSegment(const DirectoryState& state, Position position) {
  const auto found = std::ranges::lower_bound(state.past.segments, position, {}, &Segment::last);
  return found != state.past.segments.end() && found->first <= position ? &*found : nullptr;
}

}  // namespace harbor
