#pragma once

#include "cli/local/local_pair.h"

namespace harbor {

// Both throw if a process exits, or if the wait is too long, naming what is missing.

// Until both clusters' etcd answers. Returns the names of the evicted nodes.
std::vector<std::string> AwaitEtcd(const LocalPair& pair);

// Until the nodes take clients, every log is served, and the primary has heard from its peers. A
// pair that is not `fresh` may have a cut link or a peer that is gone, so there the last is awaited
// only briefly; the result says what was still missing, or is empty.
std::string AwaitServing(const LocalPair& pair, std::span<const std::string> nodes, bool fresh);

// Records the pair's witness at the primary, and waits until a promotion would fence that.
void AddAndAwaitWitness(const LocalPair& pair);

}  // namespace harbor
