#pragma once

// How one node learns that a peer has caught up with the logs that others serve.

#include "cluster/members/site/cluster.h"
#include "log/owner/served_log.h"

namespace harbor {

void ServePeerCatchUp(RpcServer& server, LogRouter& logs);

// Returns once the peer holds all that every log held at the call, through any handoff. It makes
// one call to each owner, and more while it has to wait. Yields each filter that the peer's copy of
// some log has. It never gives up. By then this node's settings are as new as the owners', so they
// show if a log has dropped writes.
Task<std::vector<Filter>> AwaitPeerCatchUp(Cluster& cluster, std::string peer);

}  // namespace harbor
