#pragma once

#include "cluster/members/site/cluster.h"
#include "mirror/wire/messages.h"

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

// Any node answers.
struct AskForNodes {
  static constexpr std::string_view kMethod = "mirror.nodes";
  struct Reply {
    ClusterId cluster{};
    NodeId self{};
    bool has_any = false;  // Whether one of `nodes` is alive there.
    HARBOR_FIELDS(cluster, self, has_any);
  };

  std::vector<NodeId> nodes;
  HARBOR_FIELDS(nodes);
};

// If no known address of a peer answers, and the same cluster does at those that it tells of, takes
// those. But a primary never follows nodes that answered at the known ones, since they may be
// copies.
void ServeWhereabouts(RpcServer& server, Cluster& cluster);

}  // namespace harbor
