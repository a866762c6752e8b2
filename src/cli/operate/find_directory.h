#pragma once

#include "cluster/members/view.h"
#include "log/owner/directory_format.h"

namespace harbor {

// Finds, from the blocks alone, the last directory extent of a log that was in use, and the state
// in it. Fences the log with `epoch`. Yields nothing for a log that was never written. Every node
// in `nodes` must answer.
Task<std::optional<DirectorySnapshot>> FindDirectory(Network& network, std::vector<Callee> nodes,
                                                     Code code, LogId log, Epoch epoch);

}  // namespace harbor
