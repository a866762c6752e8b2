#pragma once

#include "core/runtime/patience.h"
#include "storage/stream/extent_reader.h"

namespace harbor {

// An extent as a takeover found it, whose last stripe may be on too few holders.
struct TornExtent {
  Extent extent;
  std::vector<Stripe> stripes;  // All of them.
};

// Gives the holders that are up the blocks that they lack. Yields whether the last stripe then
// bears the loss of m more disks, which below full width only a landing stream's shorter code can.
// The extent's end must be recorded first. Throws kFenced.
Task<bool> CompleteLastStripe(Cluster& cluster, Epoch epoch, std::shared_ptr<const TornExtent> torn,
                              Patience& patience);

}  // namespace harbor
