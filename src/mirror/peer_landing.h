#pragma once

#include "log/landing/lander.h"
#include "mirror/messages.h"

namespace harbor {

// Checks a batch from another cluster, and has the lander commit it. Fails as Lander::Take does.
Task<Landed> LandFromPeer(Lander& lander, Land batch);

}  // namespace harbor
