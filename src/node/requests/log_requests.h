#pragma once

#include "node/host/log_host.h"

namespace harbor {

// Routes the requests of peers and operators to this node's logs.
void ServeLogRequests(RpcServer& server, Cluster& cluster, LogHost& host);

}  // namespace harbor
