#pragma once

// The entries that a pointer keeps in etcd, which are encrypted as a stripe is.

#include "log/format/formats.h"

namespace harbor {

void SetLanded(const StripeKeys& keys, Pointer::Ends& ends, std::vector<Chunk> chunks);
inline bool HasLanded(const Pointer::Ends& ends) { return ends.landed || ends.sealed_landed; }
std::optional<std::vector<Chunk>> LandedOf(const StripeKeys& keys, const Pointer::Ends& ends);

}  // namespace harbor
