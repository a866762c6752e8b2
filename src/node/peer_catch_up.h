#pragma once

// How one node learns that a peer has caught up with a log that another serves.

#include "cluster/members/cluster.h"
#include "log/owner/served_log.h"

namespace harbor {

void ServePeerCatchUp(RpcServer& server, LogRouter& logs);

// Returns once the peer holds all that the log held at the call, through any handoff. Yields the
// keys that the peer keeps. It never gives up. By then this node's settings are as new as the
// owner's, so they show if the log has dropped writes.
Task<Filter> AwaitPeerCatchUp(Cluster& cluster, LogId log, std::string peer);

}  // namespace harbor
