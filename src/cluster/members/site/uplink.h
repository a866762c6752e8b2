#pragma once

#include "cluster/members/records/tree_shape.h"
#include "cluster/members/site/cluster.h"

namespace harbor {

// This node's way to etcd, where many nodes want the same from it. The first few in id order are
// roots, which ask etcd. Any other asks its relay, an earlier node, so requests never circle.
class Uplink {
 public:
  // `listed` stands for the members until this node has joined.
  Uplink(const Cluster& cluster, std::vector<Callee> listed, NodeTreeShape shape);

  bool IsRoot() const;
  // Any process of that node. Nothing for a root.
  std::optional<Callee> Relay();
  // Turns to the next of a few others, for a while.
  void Leave(const Callee& relay);

  size_t roots() const { return shape_.roots; }
  // How many nodes the site has, as far as this one knows.
  size_t nodes() const { return std::max(listed_.size(), cluster_.view().members.size()); }

 private:
  bool HasJoined() const { return cluster_.view().Find(cluster_.self()) != nullptr; }
  bool MayRun(NodeId node) const;
  NodeId Pick() const;

  const Cluster& cluster_;
  std::map<NodeId, Address> listed_;
  const NodeTreeShape shape_;
  // Kept while it works, since places shift with each new member, and each change is a handshake.
  std::optional<NodeId> relay_;
  size_t left_ = 0;  // How many it has left since it last tried the usual one.
  Instant review_at_{};
};

}  // namespace harbor
