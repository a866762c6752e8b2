#pragma once

// When a full standby's log trims what a consistent promotion needs. A checkpoint that holds the
// log's last entry is past the *cut*, which is the time through which all logs are complete. So the
// tables that compaction has replaced stay until more entries come, for which there is no room.
//
// Invariant: the way back is given up only on full disks, for a source that waits, and once the cut
// has stopped. It goes early only if that makes room for the entries that restore it.

#include "log/format/directory_state.h"

namespace harbor {

// The cut is published at least every 10 s, and every second while the disks are full.
inline constexpr Duration kStuckCut = 15s;

struct WayBackFacts {
  Instant stuck_since;  // Since then the disks have been full, and the cut has not moved.
  Instant batch_offered_at;
  bool cut_is_at_end = false;  // Of this log, so it cannot move before the log takes an entry.
  bool trims_make_room = false;
};

bool HoldsUpSource(const WayBackFacts& facts, Instant now);

// What a trim to the present files would free, before coding, if they hold the entries through
// `flushed`. It is 0 while history or a branch, which give way first, could keep any of it.
uint64_t BytesOfWayBack(const DirectoryState& state, Position flushed);

}  // namespace harbor
