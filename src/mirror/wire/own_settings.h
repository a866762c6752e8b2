#pragma once

#include "cluster/members/records/role_transition.h"
#include "cluster/members/site/cluster.h"

namespace harbor {

// Records in etcd what a node has learned from another cluster. Returns once its view has the
// outcome. `change` is as for UpdateSettings.
Task<> ChangeOwnSettings(Cluster& cluster, std::function<void(Settings&)> change);
// Spares etcd if `change` leaves the settings that this node knows as they are.
Task<> ChangeOwnSettingsIfNeeded(Cluster& cluster, std::function<void(Settings&)> change);
// The same for a change that can wait. Throws kUnavailable while too few nodes are up for the logs
// to bind it, since commands would wait for that.
Task<> NoteInOwnSettings(Cluster& cluster, std::function<void(Settings&)> change);
// The same for the role. Leaves etcd alone if the event changes nothing in this node's view.
Task<> ChangeOwnRole(Cluster& cluster, RoleEvent event);

// Whether this node makes the changes that nobody asks for. It is the first log's owner that
// is alive, or else the first such node. Two nodes may think so at once.
std::optional<NodeId> NodeInCharge(const View& view);
bool IsInCharge(const Cluster& cluster);

}  // namespace harbor
