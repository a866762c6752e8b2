#pragma once

#include "cluster/members/site/cluster.h"
#include "storage/blocks/block_store.h"

namespace harbor {

// Never ends. A branch that has ended has no owners, so each node deletes its own copies of that
// branch's logs, even if it was away at the time.
Task<> EraseEndedBranches(Cluster& cluster, BlockStore& store);

}  // namespace harbor
