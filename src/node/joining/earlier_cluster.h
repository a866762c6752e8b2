#pragma once

// Emptied nodes and an emptied etcd look like a new cluster. The file's other nodes may know
// better.

#include "cluster/members/site/cluster.h"

namespace harbor {

// For a node with a new disk, before the cluster has any logs. Throws kUnavailable if a node of
// `listed` has been in another cluster than etcd's, or if one hangs. A standby, by its `initial`
// settings, serves only what it is sent. So it waits only for a while after `since`.
Task<> RequireNoEarlierCluster(Cluster& cluster, View view, std::vector<Callee> listed,
                               const Settings& initial, Instant since);

// Goes on asking the nodes of `listed` until all have joined. Stops every log if one has been in
// another cluster, and this one has begun a history of its own. Never ends.
Task<> WatchForEarlierCluster(Cluster& cluster, std::vector<Callee> listed);

}  // namespace harbor
