#pragma once

#include "cluster/members/cluster.h"
#include "mirror/messages.h"

namespace harbor {

// `known`, with addresses from `live` added if too few of its own are among those. Addresses that
// are not live stay for as long as there is room, since their nodes may return.
std::vector<Address> RefreshedAddresses(const std::vector<Address>& known,
                                        const std::vector<Address>& live);

// Keeps the addresses of each peer's entry up to date as its nodes are replaced, so that a server
// that starts afresh finds the peer. Only the owner of the first log acts. Never ends.
Task<> KeepPeerAddresses(Cluster& cluster);

// Keeps telling the log's source, and each peer, where this cluster is, since they cannot ask once
// all the nodes that they knew are gone. For the first log. Never ends.
Task<> KeepTellingWhereabouts(OpenLog& open_log);
// If no known address of that peer answers, and the same cluster does at the new ones, takes those.
Task<Empty> HearWhereabouts(Cluster& cluster, Whereabouts news);

}  // namespace harbor
