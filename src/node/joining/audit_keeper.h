#pragma once

#include "cluster/members/site/cluster.h"
#include "core/runtime/disk.h"

namespace harbor {

// The first so many live nodes, in order of id, keep the audit trail.
constexpr size_t kAuditKeepers = 24;

// While this node is one of them, it logs each event that is new to it, has the trail on its disk,
// and gives back what etcd has lost.
Task<> KeepAuditTrail(Cluster& cluster, std::shared_ptr<Disk> disk);

}  // namespace harbor
