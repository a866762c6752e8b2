#pragma once

#include "log/format/origin.h"

namespace harbor {

// Nothing if they have no key in common.
std::optional<Filter> KeptByBoth(const Filter& one, const Filter& other);

// The keys that a copy held at a position, and has held since. Nothing if there are none.
std::optional<Filter> KeysHeldAt(Position position, const Origin& origin,
                                 const std::optional<Widening>& widening);

}  // namespace harbor
