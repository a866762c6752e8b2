#pragma once

// Ways to put something in a node's place that is not that node.

#include "testkit/simulator/site.h"

namespace harbor::simulate {

// Both lose power, and will have each other's address when they boot.
void SwapAddresses(Deployment& deployment, Node& one, Node& other);

// The blocks of `donor`, as a disk that `node` had in an earlier cluster. With no identity file,
// only their label tells.
sim::Drive::Image EarlierClustersDisk(const Node& node, const Node& donor, bool with_identity);

}  // namespace harbor::simulate
