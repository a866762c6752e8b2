#pragma once

#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// In-memory engines that enter all that they apply in the site's ledgers, and check that each entry
// follows the last, and is of a level that the node and its site have reached.
std::unique_ptr<EngineFactory> WatchedEngines(Site& site, const Node& node, Deployment& deployment);

}  // namespace harbor::simulate
