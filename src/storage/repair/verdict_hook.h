#pragma once

#include "storage/repair/repairer.h"

namespace harbor {

// Hears whether this node's copy of an extent has passed a check, before the check's caller does.
using VerdictHook = std::function<Task<>(CopyId extent, bool is_intact)>;

// As Repairer::Create, for a node that keeps those verdicts.
std::unique_ptr<Repairer> CreateRepairer(Cluster& cluster, RpcServer& server, BlockStore& store,
                                         std::function<Duration()> lag, RepairOptions options,
                                         VerdictHook on_verdict);

}  // namespace harbor
