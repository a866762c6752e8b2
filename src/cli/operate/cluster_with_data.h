#pragma once

#include "cli/operate/site.h"
#include "node/messages/identity_messages.h"

namespace harbor {

// The cluster that `recover` is to rebuild: the only one of which any of `live` holds a log. Empty
// nodes may have joined another in the empty etcd. Throws kNotFound if there is none, and kRefused
// if there may be several, since neither size nor numbers tell which one is wanted.
Task<ClusterId> ClusterWithData(Site& site, const std::vector<Member>& live, uint32_t logs,
                                std::vector<Result<NodeIdentity>>& identities);

}  // namespace harbor
