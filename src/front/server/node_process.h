#pragma once

#include "front/config/config.h"
#include "node/fencing/unattended.h"

namespace harbor {

class AsioLoop;

// See RecoveryDeputy.
using RecoverCluster = std::function<Task<>(Network&, MetaStore&, StripeKeys, std::vector<Member>)>;

// Runs the node `name` until SIGTERM or SIGINT, then hands its logs over and drains its clients. A
// second signal ends it at once. Throws if it cannot start.
void RunNode(AsioLoop& loop, const Config& config, const std::string& name, RecoverCluster recover,
             PromoteUnattended promote);

}  // namespace harbor
