#pragma once

// Whose entries a sink takes, and when a source must give way. No I/O.

#include "mirror/wire/messages.h"

namespace harbor {

// The reign that vouches for all of a log that ends at `last`: the cluster's own if it is the
// primary, and otherwise that of the last entry. A relay's log may be a fork of what it follows.
Reign ReignOf(const Settings& settings, const History& history, Position last);
// The latest reign of a log's history that it or its cluster knows of.
Reign LatestKnown(const Reign& followed, const Reign& own);

enum class ReignStanding : uint8_t {
  kFollowed,
  kToBeJoined,  // The sink's cluster would follow it, but has not recorded that yet.
  kSuperseded,
  kForeign,
};

// How a source's reign stands with a sink whose cluster has `followed`, and whose log is of `own`.
ReignStanding StandingOf(const Reign& source, const Reign& followed, const Reign& own);
// Why a sink takes nothing from a source of any standing but kFollowed.
std::string_view RefusalFor(ReignStanding standing);

// These throw kRefused, or kInvalid for nonsense. `end` is where the sink's log ends.
// Role, history and era, which bind batches and seeds alike.
void CheckSource(const DirectoryState& state, Position end, const Reign& source);
// For an empty log, which takes on the filter of its first source.
void CheckFills(const Settings& settings, const Filter& offered);
// Filter, position and term.
void CheckFollows(const DirectoryState& state, Position end, const Batch& batch);

// By its fault, kCorrupt, a source knows that the peer's watermark no longer holds.
Error DamageAtPeer(std::string_view why);
Error DisksAreFull();

// Whether this cluster was set up anew, on empty disks, in the place of that one.
bool Replaces(const Settings& own, const Predecessor& predecessor);
// The cluster from which a peer's data came, preferring one of this cluster's name.
Predecessor PredecessorAt(const std::string& peer, const SinkState& sink, const Settings& own);

}  // namespace harbor
