#pragma once

// What an heir tells its witness unasked, so that the witness holds nothing that is over.

#include "cluster/members/site/cluster.h"
#include "mirror/sites/abandoned_pause.h"
#include "node/fencing/messages.h"

namespace harbor {

// Has the pact's heir stop every promotion that has begun, if it is still a standby.
CallOff AnyAfter(const Pact& pact);

class HeirDuties {
 public:
  // To be called with each ledger that the node in charge hears. Does nothing but on a standby.
  // With `wants_new_pact`, it ends the armed one.
  Task<> Settle(Cluster& cluster, PactLedger ledger, bool wants_new_pact);

 private:
  std::optional<OpenGrant> idle_;  // A grant that this standby has not been seen to use.
  Instant idle_since_{};
};

}  // namespace harbor
