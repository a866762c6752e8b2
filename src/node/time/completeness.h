#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor {

// On a standby, has the owner of log 0 publish the time before which every log is complete. Logs
// keep a checkpoint from before it, so that a consistent promotion can go back there. Never ends.
Task<> PublishCompleteness(Cluster& cluster, Duration interval);

// The same, once and from anywhere. Does nothing unless every log is open.
Task<> PublishCompletenessOnce(Cluster& cluster);

}  // namespace harbor
