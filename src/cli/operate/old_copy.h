#pragma once

// A reseed keeps what the cluster held in a frozen branch, which copies nothing.
//
// Invariant: only a lack of room or an operator drops that branch before every log is whole again.

#include "cli/operate/site.h"

namespace harbor {

// For a cluster whose logs have stopped, and are as described. Yields why it keeps no such copy, if
// it had one to keep. A reseed is the cure for damage and for full disks, so neither is an error.
Task<std::optional<std::string>> KeepOldCopy(Site& site, std::vector<LogDescription> logs);

}  // namespace harbor
