#pragma once

// Ending a log's segments where a takeover has found them to end. No I/O.

#include "log/format/directory_state.h"
#include "log/format/formats.h"

namespace harbor {

// Adds `extent` to the sealed segments, ending after these stripes.
void SealAfter(const StripeKeys& keys, DirectoryState& state, Extent extent,
               std::span<const Stripe> stripes);

// Ends the last segment before the stripe that holds `last`, and yields that stripe's entries up to
// there, to be written again. The stripes that it overlaps go with it.
std::vector<Chunk> CutTail(const StripeKeys& keys, DirectoryState& state,
                           std::span<const Stripe> stripes, Position last);

}  // namespace harbor
