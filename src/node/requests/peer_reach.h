#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor {

// Has a node reach the owner of a log at a peer, as its shipper would. Changes nothing at either.
struct ReachPeer {
  static constexpr std::string_view kMethod = "log.reach_peer";
  using Reply = Empty;

  LogId log{};
  Peer peer;
  HARBOR_FIELDS(log, peer);
};

Task<Empty> OnReachPeer(Cluster& cluster, ReachPeer request);

}  // namespace harbor
