#pragma once

#include "cluster/members/cluster.h"
#include "front/resp/node.h"

namespace harbor::resp {

// Lets the client ports of a cluster tell each other of the scans and watches that a move affects.
// `server` must take no calls once `node` is gone.
void ConnectFellowPorts(Node& node, Cluster& cluster, RpcServer& server);

}  // namespace harbor::resp
