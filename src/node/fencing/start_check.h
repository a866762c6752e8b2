#pragma once

// A primary whose nodes have all just started may have been put back to a snapshot, and so have
// forgotten a pact. testkit/model/cold_start.pml checks these rules.
//
// The invariant: a node is cleared only if no pact but the one in its settings has crowned the
// heir, or ever can.
//
// 1. A node of a primary that records a witness starts in doubt. It then serves only on a lease,
//    even with no pact, and neither makes nor ends one.
// 2. It asks the witness, which ends any other pact. That clears the node if the witness has
// granted
//    none, and knows that none was left from before its own start.
// 3. Otherwise the heir then clears it, if that is still a standby, and stops every `promote` that
//    has begun.
// 4. A cleared node clears another. So does any change of the reign, the witness or the pact, which
//    only a cleared node or an operator's force can have made.

#include "cluster/members/site/cluster.h"
#include "node/fencing/heir_line.h"

namespace harbor {

class StartCheck {
 public:
  StartCheck(Cluster& cluster, RpcServer& server);

 private:
  Task<> FollowSettings();
  void NoteSettings();
  void Publish();
  Task<> KeepAsking();
  Task<> AskNode(NodeId node, Bytes subject);
  Task<> AskSites(Settings own);
  void Clear(const Bytes& subject);

  Cluster& cluster_;
  Settings known_;  // The latest. The view goes back if etcd does.
  Bytes cleared_;   // For which reign and witness.
  std::optional<HeirLine> heir_;
  bool is_asking_sites_ = false;
  Scope scope_;
};

// Lets the witness with that ledger clear later starts, if this node is a cleared one of a primary
// that has no pact.
Task<> TellIfNoPact(Cluster& cluster, PactLedger ledger);

}  // namespace harbor
