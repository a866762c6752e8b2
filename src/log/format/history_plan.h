#pragma once

// Decides what a log's history keeps. No I/O, and no clock: all times are running time.
//
// Invariant: a state leaves history only once it has been past for the time to keep, or, if disks
// are short of space, for the floor's, or else if what it needs is lost.

#include "log/format/directory_state.h"

namespace harbor {

enum class Pressure : uint8_t {
  kNone,
  kSome,  // Disks are filling, so the oldest stretch goes.
  kFull,  // All of them go.
};

// Whether the oldest checkpoint, when it is trimmed, is worth keeping beside the stretches.
bool BeginsStretch(const DirectoryState& state, int64_t now_ms);

// Drops what is too old, and thins out the rest: the older a stretch, the longer it may be.
Forgetting PlanForgetting(const DirectoryState& state, int64_t now_ms, Pressure pressure);

// A hold that is to give way, if any is. One that keeps more than history does lets go of its
// entries under any pressure, or once they span a week. The stalest of too many holds goes whole.
std::optional<Unpinning> PlanLapse(const DirectoryState& state, Pressure pressure);

// Drops the stretches that have any of these extents in their tables, and the segments among them.
Forgetting PlanWithout(const DirectoryState& state, std::span<const CopyId> lost);

}  // namespace harbor
