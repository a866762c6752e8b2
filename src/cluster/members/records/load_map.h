#pragma once

// What the nodes can do, and what the logs ask of them. One node writes it, in coarse steps and
// rarely, so that all compute the same plan. It decides only where logs go, and may be lost.
// See journal/placing-by-load.md.

#include "cluster/members/records/view.h"

namespace harbor {

inline constexpr std::string_view kLoadMapKey = "harbor/view/load";

// Weights and speeds are in percent of the mean log's, and of the median machine's.
constexpr uint32_t kUsual = 100;

struct NodeCores {
  uint64_t machine = 0;     // The same for nodes that run on the same cores.
  uint32_t millicores = 0;  // Of that machine.
  uint32_t quota = 0;       // The millicores that this node may use, or 0 if it has no limit.
  uint32_t speed = kUsual;
  // From 0 to 3, by how much of its time is stolen. That delays each wake-up, even of an idle node.
  uint8_t noise = 0;

  bool operator==(const NodeCores&) const = default;
  HARBOR_FIELDS(machine, millicores, quota, speed, noise);
};

struct LoadMap {
  std::map<NodeId, NodeCores> nodes;
  // Each log's weight. Empty while logs only count, since their loads have never mattered.
  std::vector<uint32_t> weights;
  // The millicores of the median machine that this site would need as the primary, with the
  // primary's recent load. No plan depends on it.
  std::optional<uint64_t> demand;
  // What the machines spend, in percent of what the nodes do. The rest is mostly the kernel's work
  // for their packets and disks. No plan depends on this either.
  uint32_t overhead = kUsual;

  bool operator==(const LoadMap&) const = default;
  HARBOR_FIELDS(nodes, weights, demand, overhead);
};

// Empty below level 4, where every node must plan as the release before does.
LoadMap LoadMapOf(const View& view);

}  // namespace harbor
