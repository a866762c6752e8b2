#pragma once

// Promotes an heir when no operator does. Only the node in charge acts. It keeps nothing that the
// next one needs, since the role says that a promotion has begun, and by whom.
//
// Safety rests on none of this: each run takes a grant and signs its steps as the command does, and
// Close refuses a policy that is no longer in force. testkit/model/witness.pml covers runs that
// start, die and overlap at any time.

#include "core/runtime/backoff.h"
#include "node/fencing/messages.h"
#include "node/fencing/unattended.h"
#include "node/messages/status_messages.h"

namespace harbor {

class FailoverKeeper {
 public:
  FailoverKeeper(Cluster& cluster, PromoteUnattended promote);

  // Adds its part to what the PactKeeper says.
  void AddTo(FenceStatus& status) const;

 private:
  // What only the node in charge knows.
  struct Charge {
    std::optional<Ruling> pact;                // On an heir: the one that it could be granted.
    std::optional<FailoverForecast> forecast;  // An heir's own, or on a primary its heir's.
    Bytes signature;  // Of the operator's promotion that has closed the cluster.
    Instant signed_at{};
    Backoff retries{500ms, 5s};
    Instant retry_at{};
    std::string refusal;  // The last that was logged.
  };

  Task<> Run();
  Task<> UntilChargeIsLost();
  Task<> KeepWatching();
  Task<> AskWitnessOnce(Settings own);
  bool IsAbandoned();
  Task<> Attempt(Unattended run);
  Task<> KeepForecasting();

  Cluster& cluster_;
  const PromoteUnattended promote_;
  std::optional<Charge> charge_;
  uint64_t reported_ = 0;
  Scope scope_;
};

}  // namespace harbor
