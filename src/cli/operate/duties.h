#pragma once

// Checks on taking nodes out of service.

#include "cli/operate/site.h"

namespace harbor {

// Marks a node that is up as draining. Throws kRefused if the others could not hold a stripe, also
// when another drain comes between.
Task<> BeginDrain(Site& site, std::string name);

// Throws kRefused unless every log is known to do without these nodes, which are down.
Task<> RequireDispensable(Site& site, std::vector<std::string> names);

}  // namespace harbor
