#pragma once

#include "log/landing/lander.h"
#include "mirror/wire/messages.h"

namespace harbor {

// Checks batches from another cluster, and has the lander commit them. Each may be refused as by
// Lander::Take.
Task<Landed> LandFromPeer(Lander& lander, Land message);

}  // namespace harbor
