#pragma once

#include <span>

#include "cluster/members/site/cluster.h"

namespace harbor {

// Orders the nodes on a ring. Open extents lie on those that follow their owner in shuffle 0.
uint64_t RingPlace(NodeId node, uint64_t shuffle = 0);

// How many blocks of a stripe one failure domain may hold.
size_t MostPerDomain(const Settings& settings);
// Whether `node`'s failure domain and machine may hold a block beside `others`.
bool DomainHasRoom(const View& view, std::span<const NodeId> others, NodeId node);
// The same for its machine alone.
bool MachineHasRoom(const View& view, std::span<const NodeId> others, NodeId node);

// Every choice below is of distinct nodes that take work, with at most m in one failure domain,
// and one on a machine.
// Nodes in `avoid`, warming, full or not Healthy are used only when there are too few others.
// Slow nodes are left out while AvoidsSlowNodes.
// Throws kUnavailable when there are too few at all.

// The k+m holders of a table extent: one of a fixed set of groups, picked by `seed`.
std::vector<NodeId> PlaceInGroup(const Cluster& cluster, uint64_t seed);

// The k+m holders of a log or directory extent. The same for all of this node's logs, so that their
// commits share connections, and starting with this node, which saves a message.
std::vector<NodeId> PlaceNearSelf(const Cluster& cluster, std::span<const NodeId> avoid = {});

// `nodes` and up to `extras` more, next along the ring. All of those are healthy, warm and quick,
// with room.
std::vector<NodeId> AddExtras(const Cluster& cluster, std::vector<NodeId> nodes, size_t extras,
                              std::span<const NodeId> avoid = {});

// One more holder to stand beside `others`.
NodeId PlaceReplacement(const Cluster& cluster, std::span<const NodeId> others, uint64_t seed);

// Whether the slow nodes are few, and the others can hold a stripe spread over domains as widely as
// usual. It is all or none, since one slow holder delays a commit as much as two do.
bool AvoidsSlowNodes(const Cluster& cluster);

// False if an extent could be placed only by using full nodes.
bool HasRoom(const Cluster& cluster);
bool HasRoom(const View& view);
// The same for nodes that are short of reserve.
bool HasReserveToSpare(const Cluster& cluster);
// And for those whose reserve is exhausted.
bool HasRoomForDeletes(const Cluster& cluster);
bool HasRoomForDeletes(const View& view);
// Whether most nodes have this little headroom or less, or an extent would need one of them.
bool IsDownTo(const View& view, Headroom level);

}  // namespace harbor
