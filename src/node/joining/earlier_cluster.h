#pragma once

// Emptied nodes and an emptied etcd look like a new cluster. The file's other nodes may know
// better. cluster/members/site/founders.h keeps such a cluster from making logs; these say why.

#include "cluster/members/site/cluster.h"

namespace harbor {

// For a node with a new disk, before the cluster has any logs. Throws kUnavailable if a node of
// `listed` has been in another cluster than etcd's, or if one hangs. It has tried `since` then.
Task<> RequireNoEarlierCluster(Cluster& cluster, View view, std::vector<Callee> listed,
                               Instant since);

// Now and then, names the nodes of `listed` for which the first log waits. Never ends.
Task<> WarnOfAbsentFounders(Cluster& cluster, std::vector<Callee> listed);

}  // namespace harbor
