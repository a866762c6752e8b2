#pragma once

// Gives a primary its writes back when a switchover's command has died in the pause.
//
// It does so only once the heir has made sure that no command which has paused the primary can
// crown it, and only if none has paused it anew meanwhile. testkit/model/roles.pml checks that.

#include "cluster/members/site/cluster.h"

namespace harbor {

// Any node answers. Throws kRefused unless its cluster is a standby that has not begun that reign.
struct CallOff {
  static constexpr std::string_view kMethod = "mirror.call_off";
  using Reply = Empty;

  ClusterId heir{};
  Reign reserved;
  HARBOR_FIELDS(heir, reserved);
};

Task<Empty> OnCallOff(Cluster& cluster, CallOff request);

// Acts on the owner of log 0. Never ends.
Task<> KeepEndingAbandonedPauses(Cluster& cluster);

}  // namespace harbor
