#pragma once

#include "cli/operate/past_moment.h"
#include "cli/operate/site.h"

namespace harbor {

// Prints nothing for a copy of all keys.
void SayIfFiltered(const Filter& filter);

// Of the copy as it was then, even if it has been promoted since.
Task<Filter> FilterAt(Site& site, PastMoment moment);
// Of the copy from which the cluster was promoted.
Task<Filter> FilterBeforePromotion(Site& site);

}  // namespace harbor
