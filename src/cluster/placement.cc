#include "cluster/placement.h"

#include <algorithm>

#include "base/checksum.h"

namespace harbor {
namespace {

// Groups are runs of k+m nodes in this many fixed shuffles of the members.
constexpr uint64_t kShuffles = 10;

enum class Fitness : uint8_t { kGood, kAvoided, kFull, kSuspect };

// Every member that is not evicted, so that an outage does not shift the groups.
std::vector<NodeId> Shuffle(const View& view, uint64_t shuffle) {
  std::vector<NodeId> ring;
  for (const auto& [id, member] : view.members) {
    if (member.duty != Duty::kEvicted) ring.push_back(id);
  }
  std::ranges::sort(ring, {}, [shuffle](NodeId id) { return Mix(shuffle << 32 | Raw(id)); });
  return ring;
}

bool Contains(std::span<const NodeId> nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

Fitness FitnessOf(const Cluster& cluster, NodeId node, std::span<const NodeId> avoid) {
  if (!cluster.Healthy(node)) return Fitness::kSuspect;
  if (cluster.view().Find(node)->full) return Fitness::kFull;
  return Contains(avoid, node) ? Fitness::kAvoided : Fitness::kGood;
}

// Adds the fittest nodes to `chosen`, going round `ring` from `start`, until there are `count`.
std::vector<NodeId> Choose(const Cluster& cluster, std::span<const NodeId> ring, size_t start,
                           std::vector<NodeId> chosen, size_t count,
                           std::span<const NodeId> avoid) {
  const View& view = cluster.view();
  const size_t per_domain = std::max<size_t>(view.settings.code.m, 1);
  std::map<std::string_view, size_t> in_domain;
  for (const NodeId node : chosen) {
    if (const Member* member = view.Find(node)) ++in_domain[member->domain];
  }
  for (const auto fitness :
       {Fitness::kGood, Fitness::kAvoided, Fitness::kFull, Fitness::kSuspect}) {
    for (size_t step = 0; step < ring.size() && chosen.size() < count; ++step) {
      const NodeId node = ring[(start + step) % ring.size()];
      const Member& member = *view.Find(node);
      if (!member.TakesWork() || Contains(chosen, node)) continue;
      if (in_domain[member.domain] >= per_domain) continue;
      if (FitnessOf(cluster, node, avoid) != fitness) continue;
      ++in_domain[member.domain];
      chosen.push_back(node);
    }
  }
  if (chosen.size() < count) {
    Fail(Fault::kUnavailable,
         "a stripe needs {} live nodes, at most {} in one failure domain, and there are {}", count,
         per_domain, chosen.size());
  }
  return chosen;
}

}  // namespace

std::vector<NodeId> PlaceInGroup(const Cluster& cluster, uint64_t seed) {
  const size_t width = cluster.settings().code.width();
  const std::vector<NodeId> ring = Shuffle(cluster.view(), Mix(seed) % kShuffles);
  const size_t groups = std::max<size_t>((ring.size() + width - 1) / width, 1);
  const size_t start = Mix(seed + 1) % groups * width;
  std::vector<NodeId> nodes = Choose(cluster, ring, start, {}, width, {});
  // Data blocks take all healthy reads, so every node of a group gets its turn with them.
  std::ranges::rotate(nodes, nodes.begin() + static_cast<ptrdiff_t>(Mix(seed + 2) % width));
  return nodes;
}

std::vector<NodeId> PlaceNearSelf(const Cluster& cluster, std::span<const NodeId> avoid) {
  const std::vector<NodeId> ring = Shuffle(cluster.view(), 0);
  const size_t start = std::ranges::find(ring, cluster.self()) - ring.begin();
  return Choose(cluster, ring, start, {}, cluster.settings().code.width(), avoid);
}

NodeId PlaceReplacement(const Cluster& cluster, std::span<const NodeId> others, uint64_t seed) {
  const std::vector<NodeId> ring = Shuffle(cluster.view(), Mix(seed) >> 32);
  return Choose(cluster, ring, 0, {others.begin(), others.end()}, others.size() + 1, {}).back();
}

bool HasRoom(const Cluster& cluster) {
  const Code code = cluster.settings().code;
  std::map<std::string_view, size_t> in_domain;
  size_t usable = 0;
  bool any_full = false;
  for (const auto& [id, member] : cluster.view().members) {
    if (!member.TakesWork()) continue;
    any_full |= member.full;
    if (!member.full && ++in_domain[member.domain] <= code.m) ++usable;
    if (usable == code.width()) return true;
  }
  // A shortage of nodes alone is not one of space.
  return !any_full;
}

}  // namespace harbor
