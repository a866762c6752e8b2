#pragma once

#include <set>

#include "cluster/members/records/view.h"

namespace harbor {

// Throws kRefused if it is up.
void RequireDown(const Member& member);

// Evicts all of these nodes in one transaction, since that cannot be undone. Evicts none, and
// throws kRefused, if one is up, or kNotFound, if one is unknown.
Task<> EvictTogether(MetaStore& meta, std::vector<std::string> names,
                     std::set<NodeId> without_directories = {});

}  // namespace harbor
