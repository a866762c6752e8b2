#pragma once

#include "log/commit/collection.h"

namespace harbor {

// Has any node pass a request on to a lander that the asker cannot reach. No node is marked down
// for a cut between two that do not ping each other. To the lander it is only a late request.
struct RelayedCollect {
  static constexpr std::string_view kMethod = "landing.relay";
  using Reply = Collected;

  Collect request;
  HARBOR_FIELDS(request);
};

Task<Collected> PassToLander(Cluster& cluster, RelayedCollect relayed);

}  // namespace harbor
