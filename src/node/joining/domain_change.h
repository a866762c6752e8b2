#pragma once

#include "cluster/members/records/view.h"
#include "node/joining/roster.h"
#include "storage/blocks/block_store.h"

namespace harbor {

// Blocks were placed by a node's failure domain. So a node that has any may change its domain only
// to one that no other member is in, which cannot put two blocks of a stripe together.
//
// Throws kRefused otherwise. Yields what the node's join must expect for that to stay true.
Task<std::vector<std::pair<std::string, MetaStore::Revision>>> CheckChangeOfDomain(
    MetaStore& meta, BlockStore& store, const View& joined, const Roster& roster,
    const Member& self);

}  // namespace harbor
