#pragma once

// A reseed keeps what the cluster held in a frozen branch, which copies nothing.
//
// Invariant: only a lack of room or an operator drops that branch before a new copy supplants it.

#include "cli/operate/site.h"

namespace harbor {

bool HasCopyToKeep(const Settings& settings, const std::vector<LogDescription>& logs);
// Throws kRefused if keeping one would drop an earlier one that may have more.
Task<> CheckMayReplaceOldCopy(Site& site, std::vector<LogDescription> logs);

// For a cluster whose logs have stopped, and are each whole or empty. Yields why it keeps no such
// copy. A reseed is the cure for damage and for full disks, so neither is an error.
Task<std::optional<std::string>> KeepOldCopy(Site& site, Reign source);

}  // namespace harbor
