#pragma once

// Invariant: a node takes part only while it holds the key that its cluster writes with.

#include "cluster/members/site/cluster.h"

namespace harbor {

// Reads the ring again if it lacks that key. Throws kRefused if it still does.
Task<> RequireKey(StripeKeys keys, KeyId id);
// Throws kRefused, as RequireKey does, once the cluster has gone on to such a key.
Task<> UntilKeyIsMissing(Cluster& cluster);
void ServeKeyReloads(RpcServer& server, StripeKeys keys);

}  // namespace harbor
