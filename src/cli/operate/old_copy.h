#pragma once

// A reseed keeps what the cluster held in a frozen branch, which copies nothing.
//
// Invariant: only a lack of room or an operator drops that branch before a new copy supplants it.

#include "cli/operate/site.h"

namespace harbor {

// Invariant: a reseed empties a log only if it has tried to keep all that the log holds.
struct OldCopyPlan {
  bool makes_one = false;
  // An earlier reseed has refilled these, while others still need its branch. They are not emptied.
  std::set<LogId> spared;
};

// Throws kRefused if the logs could be kept only in the place of an earlier copy that may have
// more.
Task<OldCopyPlan> PlanOldCopy(Site& site, std::vector<LogDescription> logs,
                              std::function<bool(size_t log)> can_catch_up);

// For a cluster whose logs have stopped, and are each whole or empty. Yields why it keeps no such
// copy. A reseed is the cure for damage and for full disks, so neither is an error.
Task<std::optional<std::string>> KeepOldCopy(Site& site, Reign source);
// Of the branch with that number. Nothing if no note of it was made, or etcd has lost that.
Task<std::optional<Filter>> FilterOfOldCopy(Site& site, uint32_t branch);

}  // namespace harbor
