#pragma once

#include "cluster/members/site/cluster.h"
#include "core/system/tls_credentials.h"

namespace harbor {

// A loop that is busy for long is as silent as a dead node. So while the caller's loop is late and
// yet uses its core, another thread tells the node's watchers. Never ends.
Task<> VouchForBusyLoop(const Cluster& cluster, TlsFiles files);

}  // namespace harbor
