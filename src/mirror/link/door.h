#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor {

// Hands a peer's calls to the nodes of this cluster that the peer cannot reach, and takes the calls
// that other nodes hand to this one.
void ServeAsDoor(RpcServer& server, Cluster& cluster);

}  // namespace harbor
