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

std::vector<const StoredFile*> PastOnlyTables(const DirectoryState& state) {
  std::vector<const StoredFile*> tables;
  std::map<CopyId, uint32_t> uses;
  const auto count = [&](const StoredFile& file) {
    if (!file.extents.empty() && ++uses[file.extents[0]] == state.table_uses.at(file.extents[0])) {
      tables.push_back(&file);
    }
  };
  for (const PastStretch& stretch : state.past.stretches) {
    for (const auto& [name, file] : stretch.differences) {
      if (file) count(*file);
    }
  }
  for (const auto& [name, pin] : state.past.pins) {
    std::ranges::for_each(pin.files | std::views::values, count);
  }
  return tables;
}

// The oldest state from which the log can give all later ones.
Applied Reach(const DirectoryState& state) {
  Position unbroken = state.trimmed.position;
  for (const Segment& segment : state.past.segments | std::views::reverse) {
    if (segment.last != unbroken) break;
    unbroken = segment.first - 1;
  }
  for (const PastStretch& stretch : state.past.stretches) {
    if (stretch.low >= unbroken) return stretch.high;
  }
  return state.checkpoints.front().high;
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

std::set<CopyId> PastOnlyExtents(const DirectoryState& state) {
  std::set<CopyId> extents;
  for (const StoredFile* table : PastOnlyTables(state)) {
    extents.insert(table->extents.begin(), table->extents.end());
  }
  for (const Segment& segment : state.past.segments) {
    extents.insert(segment.extent);
  }
  return extents;
}

PastUsage UsageOfPast(const DirectoryState& state, WallMs first_ms) {
  PastUsage usage{state.past.segment_bytes, state.past.segment_disk_bytes};
  const Code code = state.settings.code;
  for (const StoredFile* table : PastOnlyTables(state)) {
    usage.bytes += table->size;
    usage.disk_bytes += table->size * code.width() / code.k;
  }
  for (const auto& [name, pin] : state.past.pins) {
    usage.backup_ms = std::max(usage.backup_ms, pin.backup_ms);
  }
  if (state.checkpoints.empty()) return usage;
  Applied reach = Reach(state);
  usage.since = reach.position;
  if (reach.position == 0) {
    reach = {1, state.past.segments.empty() ? first_ms : state.past.segments[0].first_time_ms};
  }
  if (reach.time_ms != 0)
    usage.since_ms = state.history.TimesAt(reach.position).DateOf(reach.time_ms);
  return usage;
}

}  // namespace harbor
