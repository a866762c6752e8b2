#pragma once

#include "cluster/members/site/cluster.h"
#include "node/fencing/heir_line.h"

namespace harbor {

// Renews this node's lease while its cluster has a pact. A few nodes call the other two sites, and
// the rest get what is left of theirs. A node that runs short asks more, and then calls the sites
// itself. So no one node is needed, and neither is etcd.
class LeaseKeeper {
 public:
  LeaseKeeper(Cluster& cluster, RpcServer& server);

 private:
  Task<> Run();
  // Yields whether the pact is another than before.
  bool FollowSettings();
  void Renew(const Pact& pact, bool is_new);
  Task<> AskSite(Pact pact, Instant asked_at, Task<Renewal> answer);
  Task<> AskNode(Pact pact, NodeId node);
  Task<int64_t> Share(Ruling pact);
  void Extend(const Pact& pact, Instant until);

  Cluster& cluster_;
  Settings known_;            // The latest. The view goes back if etcd does, and the logs do not.
  std::optional<Pact> pact_;  // Theirs, or else the presumed one.
  std::optional<HeirLine> heir_;
  size_t next_caller_ = Raw(cluster_.self());
  std::optional<NodeId> last_giver_;  // Whose answer last extended the lease.
  Signal extended_;
  Scope scope_;
};

}  // namespace harbor
