#pragma once

#include <set>

#include "cluster/members/records/slot_map.h"
#include "cluster/members/site/cluster.h"
#include "core/runtime/promise.h"

namespace harbor {

// Any node answers. One that is not the primary's asks its own neighbours, as chains need.
struct FindPrimary {
  static constexpr std::string_view kMethod = "mirror.primary";
  using Reply = std::optional<PrimaryMap>;

  std::vector<ClusterId> searched;  // Those that are already asking their neighbours.
  bool from_fellow = false;         // Of the same cluster, which knows no source.
  HARBOR_FIELDS(searched, from_fellow);
};

// Finds the primary's slot map, by way of the clusters that this one ships to and from.
class PrimarySearch {
 public:
  // `source` yields link addresses of the cluster that this node's logs came from, if it has any.
  PrimarySearch(Cluster& cluster, RpcServer& server, std::function<Peer()> source);

  // Asks a few nodes of each neighbour, once.
  Task<std::optional<PrimaryMap>> Find() { return Search({}); }

 private:
  Task<std::optional<PrimaryMap>> Answer(FindPrimary request);
  Task<std::optional<PrimaryMap>> Search(FindPrimary request);
  void AskNeighbours(FindPrimary request, Gather<FindPrimary::Reply>& answers);
  // Each with its cluster's name.
  std::set<std::pair<Address, std::string>> ChooseAddresses(const Peer& source) const;

  Cluster& cluster_;
  const std::function<Peer()> source_;
  // Picks the nodes to ask. It stays while they answer, and so do the connections.
  uint32_t turn_ = Raw(cluster_.self());
};

}  // namespace harbor
