#pragma once

#include "cluster/members/cluster.h"

namespace harbor {

// Records in etcd what a node has learned from another cluster. Returns once its view has the
// outcome. `change` is as for UpdateSettings.
Task<> ChangeOwnSettings(Cluster& cluster, std::function<void(Settings&)> change);

}  // namespace harbor
