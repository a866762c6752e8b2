#pragma once

#include "log/landing/lander.h"
#include "mirror/relay/receipt_copier.h"
#include "mirror/wire/messages.h"

namespace harbor {

// Checks batches from another cluster, and has the lander commit them. Each may be refused as by
// Lander::Take.
Task<Landed> LandFromPeer(Lander& lander, ReceiptCopier& copier, Land message);

}  // namespace harbor
