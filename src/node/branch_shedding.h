#pragma once

#include "cluster/members/cluster.h"
#include "storage/blocks/block_store.h"

namespace harbor {

// Never ends. One node drops the branches that must give way, oldest first, and finishes any drop
// that was cut short. See cluster/members/giving_way.h.
Task<> ShedBranches(Cluster& cluster, const BlockStore& store);

}  // namespace harbor
