#pragma once

#include "cluster/members/cluster.h"

namespace harbor {

// `known`, with addresses from `live` added if too few of its own are among those. Addresses that
// are not live stay for as long as there is room, since their nodes may return.
std::vector<Address> RefreshedAddresses(const std::vector<Address>& known,
                                        const std::vector<Address>& live);

// Keeps the addresses of each peer's entry up to date as its nodes are replaced, so that a server
// that starts afresh finds the peer. Only the owner of the first log acts. Never ends.
Task<> KeepPeerAddresses(Cluster& cluster);

}  // namespace harbor
