#pragma once

// Checks on taking nodes out of service.

#include <set>

#include "cli/operate/site.h"

namespace harbor {

// Marks a node that is up as draining. Throws kRefused if the others could not hold a stripe, also
// when another drain comes between.
Task<> BeginDrain(Site& site, std::string name);
Task<> CancelDrain(Site& site, std::string name);
// Waits until a draining node is empty, and shows what is left meanwhile. Yields false if files
// remain that its disk cannot delete.
Task<bool> AwaitDrained(Site& site, std::string name, std::function<void(std::string)> show);

// Throws kRefused unless every log is known to do without these nodes, which are down.
Task<> RequireDispensable(Site& site, std::vector<std::string> names);

// The members that hold no log's directory, so that `recover` need not count them as lost.
Task<std::set<NodeId>> NodesWithoutDirectories(Site& site);

}  // namespace harbor
