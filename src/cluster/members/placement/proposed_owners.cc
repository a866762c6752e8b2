#include "cluster/members/placement/proposed_owners.h"

namespace harbor {
namespace {

bool IsOpen(const View& view, const Cluster::ProposedOwners::value_type& proposal) {
  const auto& [log, node] = proposal.first;
  return view.OwnerOf(log).epoch < proposal.second;
}

}  // namespace

void NoteProposedOwner(Cluster& cluster, LogId log, NodeId node, Epoch epoch) {
  Cluster::ProposedOwners& all = cluster.proposed_owners();
  std::erase_if(all, [&](const auto& proposal) { return !IsOpen(cluster.view(), proposal); });
  Epoch& latest = all[{log, node}];
  latest = std::max(latest, epoch);
}

bool IsProposedOwner(Cluster& cluster, LogId log, NodeId node) {
  const auto found = cluster.proposed_owners().find({log, node});
  return found != cluster.proposed_owners().end() && IsOpen(cluster.view(), *found);
}

}  // namespace harbor
