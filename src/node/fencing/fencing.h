#pragma once

#include "node/fencing/heir_desk.h"
#include "node/fencing/lease_keeper.h"
#include "node/fencing/pact_keeper.h"

namespace harbor {

// All that a node does for a witness. Without one it sends nothing and sets no timer.
class Fencing {
 public:
  Fencing(Cluster& cluster, RpcServer& server) : lease_(cluster, server), pacts_(cluster, server) {
    ServeAsHeir(server, cluster);
  }

  Added<FenceStatus> status() const { return pacts_.status(); }

 private:
  LeaseKeeper lease_;
  PactKeeper pacts_;
};

}  // namespace harbor
