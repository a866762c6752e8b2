#pragma once

#include "node/fencing/alone_keeper.h"
#include "node/fencing/failover_keeper.h"
#include "node/fencing/heir_desk.h"
#include "node/fencing/lease_keeper.h"
#include "node/fencing/pact_keeper.h"
#include "node/fencing/start_check.h"

namespace harbor {

// All that a node does for a witness. Without one it sends nothing and sets no timer.
class Fencing {
 public:
  Fencing(Cluster& cluster, RpcServer& server, LogRouter& logs, PromoteUnattended promote)
      : start_(cluster, server),
        lease_(cluster, server),
        runs_(cluster, server),
        pacts_(cluster, server, runs_),
        alone_(cluster, server, logs, pacts_),
        failover_(cluster, std::move(promote)) {
    ServeAsHeir(server, cluster, runs_);
  }

  Added<FenceStatus> status() const {
    Added<FenceStatus> status = pacts_.status();
    if (status) failover_.AddTo(*status);
    return status;
  }

 private:
  StartCheck start_;
  LeaseKeeper lease_;
  HeirRuns runs_;
  PactKeeper pacts_;
  AloneKeeper alone_;
  FailoverKeeper failover_;
};

}  // namespace harbor
