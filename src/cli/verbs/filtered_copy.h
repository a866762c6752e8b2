#pragma once

#include "cli/operate/site.h"

namespace harbor {

// Prints nothing for a copy of all keys.
void SayIfFiltered(const Filter& filter);

// Of a standby's copy.
Task<Filter> HeldFilter(Site& site);
// Of the copy from which the cluster was promoted.
Task<Filter> FilterBeforePromotion(Site& site);

}  // namespace harbor
