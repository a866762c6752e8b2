#pragma once

#include "node/fencing/heir_runs.h"

namespace harbor {

// Has this node answer for its cluster as an heir, and pass `promote`'s questions to the witness.
void ServeAsHeir(RpcServer& server, Cluster& cluster, HeirRuns& runs);

}  // namespace harbor
