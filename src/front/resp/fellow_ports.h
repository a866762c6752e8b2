#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor::resp {

class Node;

// Lets the client ports of a cluster tell each other of the scans and watches that a move affects.
// A branch's port talks only to that branch's other ports.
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

  Cluster& cluster_;
  std::map<Branch, Node*> ports_;
};

}  // namespace harbor::resp
