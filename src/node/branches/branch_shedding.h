#pragma once

#include "cluster/members/site/cluster.h"
#include "storage/blocks/block_store.h"

namespace harbor {

struct LogDescription;

// Has what the cluster held before a reseed. See cli/operate/old_copy.h.
constexpr std::string_view kOldCopyBranch = "before-reseed";

// False from when a reseed empties the log until its seed is whole.
bool HoldsACopy(const LogDescription& log);

// Whether all that the old copy has is in the new one, or in the export of the reseed. Another
// source may have finished the seed, or the log may have been given up.
bool Supplants(const LogDescription& log, const LogDescription& old);

// Never ends. One node drops the branches that must give way, oldest first, and finishes any drop
// that was cut short. See cluster/members/placement/giving_way.h. It also drops the old copy once
// the new is whole.
Task<> ShedBranches(Cluster& cluster, const BlockStore& store);

}  // namespace harbor
