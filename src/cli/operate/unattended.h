#pragma once

#include "node/fencing/unattended.h"

namespace harbor {

// A PromoteUnattended.
Task<> PromoteAsDeputy(Cluster& cluster, Unattended run);

}  // namespace harbor
