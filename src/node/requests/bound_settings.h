#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor {

// Waits until some log has bound this node's settings or later ones, and yields those. `recover`
// takes the settings from the logs, so a promise to another site counts only then. Throws
// kUnavailable.
Task<Settings> BoundBySomeLog(Cluster& cluster);

}  // namespace harbor
