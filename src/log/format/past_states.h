#pragma once

// Which of a log's earlier states its directory can still give, and from what. No I/O.

#include <set>

#include "log/format/directory_state.h"
#include "log/format/past_usage.h"

namespace harbor {

// Files that hold the state at some position from `low` on, and not past the one asked for.
struct PastFiles {
  Position low = 0;
  StoredFiles files;
};

// Those of the newest checkpoint or stretch that is not past `position`, if all entries between
// the two are kept. The log must have reached the position.
std::optional<PastFiles> FilesFor(const DirectoryState& state, Position position);

// Whether the entries after `after`, through `last`, are all kept, trimmed or not.
bool KeepsEntries(const DirectoryState& state, Position after, Position last);

// The kept segment with this trimmed entry, or null.
const Segment* FindPastSegment(const DirectoryState& state, Position position);

// Those that only history and pins need.
std::set<CopyId> PastOnlyExtents(const DirectoryState& state);
// `first_ms` is the time of the first entry that is not trimmed.
PastUsage UsageOfPast(const DirectoryState& state, WallMs first_ms);

}  // namespace harbor
