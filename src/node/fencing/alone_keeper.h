#pragma once

#include "cluster/members/site/cluster.h"
#include "log/owner/served_log.h"
#include "node/fencing/pact_keeper.h"
#include "node/fencing/peer_lateness.h"

namespace harbor {

// On a primary's node in charge, begins and ends the times in which users are answered alone. See
// cluster/members/records/alone_rules.h. Two nodes may do so at once. A cluster with no such user
// sends nothing.
class AloneKeeper {
 public:
  AloneKeeper(Cluster& cluster, RpcServer& server, LogRouter& logs, PactKeeper& pacts);

 private:
  // What only the node in charge knows. The counts are of polls in a row.
  struct Charge {
    PeerLateness peers;
    int late = 0;
    int current = 0;
  };

  Task<> Run();
  bool IsOnDuty();
  Task<> UntilOffDuty();
  Task<> KeepStepping();
  Task<> Step(Charge& charge, Settings own);
  Task<> KeepFindingAwarePeers();

  Cluster& cluster_;
  PactKeeper& pacts_;
  std::pair<uint32_t, uint64_t> looked_at_;  // The settings that `has_user_` is of.
  bool has_user_ = false;
  Scope scope_;
};

}  // namespace harbor
