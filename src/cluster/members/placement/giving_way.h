#pragma once

// Who gives up room as a cluster's disks fill, and in what order.
//
// Invariant: the cluster's own writes, and the mirror's, never go on waiting for room that is held
// by a branch, by a backup's entries, or by history beyond its floor.

#include "cluster/members/records/view.h"

namespace harbor {

// Each step includes those before it.
enum class GiveWay : uint8_t {
  kNothing,
  kBranchGrowth,   // Branches take no writes and merge no tables, and none is made.
  kOldestHistory,  // A stretch at a time, down to the floor. So do entries kept for backups.
  kOpenBranches,   // Those of drills are dropped.
  // History above the floor, entries that only the retention time keeps, and the branches that
  // commands are making or reading. A restore's may be all that is left of its moment.
  kAllThatIsSpare,
  kWayBack,  // A standby trims what a consistent promotion needs.
};

struct RoomFacts {
  Headroom headroom = Headroom::kAmple;
  bool is_full = false;
  bool history_is_spent = false;    // Every log is known to have given up all that it may.
  bool branches_are_small = false;  // All are known to hold too little to make a difference.
  // A source waits for room, and so the time through which all logs are complete stands still.
  bool holds_up_source = false;
};

// Fills in what the view shows, which is the first two.
RoomFacts RoomOf(const View& view);
// For steps that cannot be undone. It counts the room of nodes that may only be restarting.
RoomFacts LastingRoomOf(const View& view);

GiveWay WhatGivesWay(const RoomFacts& facts);
// Whether the view alone shows that it has come to this step.
inline bool MustGiveWay(const View& view, GiveWay step) {
  return WhatGivesWay(RoomOf(view)) >= step;
}

}  // namespace harbor
