#pragma once

#include "cluster/members/site/cluster.h"
#include "core/runtime/poll.h"
#include "core/runtime/shared_rounds.h"

namespace harbor::resp {

class Node;

// Lets the client ports of a cluster help each other with the scans and watches that a move
// affects. A branch's port talks only to that branch's other ports.
class FellowPorts {
 public:
  // None for the cluster's own port.
  using Branch = std::optional<uint32_t>;

  // `server` must take no calls once this is gone.
  FellowPorts(Cluster& cluster, RpcServer& server);

  void Connect(Node& node, Branch branch);
  void Disconnect(const Node& node);

 private:
  // Fails as a node of an earlier release does, if there is no such port.
  Node& PortOf(Branch branch) const;
  Task<> ReadOwners();
  Task<std::set<LogId>> AskAllNodes();
  Task<std::vector<Truth>> ShownHere(Branch branch);

  Cluster& cluster_;
  std::map<Branch, Node*> ports_;
  Instant may_read_at_{};
  std::set<LogId> shown_by_others_;  // Empty if etcd answered the last round.
  SharedRounds owner_reads_;
};

}  // namespace harbor::resp
