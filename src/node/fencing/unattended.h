#pragma once

// The runs of `promote` that a node makes by itself. They pass all of the command's checks, and
// never use its flags.

#include "cluster/members/site/cluster.h"

namespace harbor {

enum class Unattended : uint8_t {
  kForecast,  // Changes nothing. Succeeds if kFailover would, were the primary lost just now.
  kReport,    // Changes nothing. Takes as long as kFailover, and succeeds if that would have.
  kFailover,  // Begins one under the cluster's policy, or takes over one that has begun.
  kFinish,    // Takes over from an operator's command that has died.
};

// Throws why not. A cluster that it cannot crown is left a standby, as far as etcd allows.
using PromoteUnattended = std::function<Task<>(Cluster&, Unattended)>;

}  // namespace harbor
