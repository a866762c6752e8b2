#pragma once

// A stripe's overlap is how many of the stripes just before it were uncommitted when it was sent.
// Each of its blocks tells that, and so proves that all earlier ones are committed. It is above 0
// only in a landing stream, and only from level 4.

#include "core/erasure/stripe.h"

namespace harbor {

constexpr size_t kMostOverlap = 15;

// As EncodeStripe, whose overlap is 0.
std::vector<Bytes> EncodeOverlapping(Code code, const StripeId& stripe, BytesView payload,
                                     size_t extras, size_t overlap);

uint8_t OverlapOf(const Block& block);

}  // namespace harbor
