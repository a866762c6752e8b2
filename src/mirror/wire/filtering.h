#pragma once

#include "cluster/members/records/view.h"
#include "log/format/chunk.h"

namespace harbor {

// Joins consecutive runs into one, without the effects on keys that `filter` leaves out. An entry
// with no effects left stays, so that it still moves the position.
Run JoinFiltered(std::span<const RunPtr> runs, const Filter& filter);

}  // namespace harbor
