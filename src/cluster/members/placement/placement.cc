#include "cluster/members/placement/placement.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "cluster/members/placement/domains.h"
#include "cluster/members/placement/health.h"
#include "core/base/checksum.h"

namespace harbor {
namespace {

// A group is one of this many patterns, turned round a fixed ring of the members. More patterns
// spread a rebuild's reads more evenly, and give a burst of failures more groups to hit.
constexpr uint64_t kPatterns = 8;

enum class Fitness : uint8_t {
  kGood,
  kAvoided,
  kWarming,
  kSlow,
  kFull,
  kShort,
  kExhausted,
  kFailed
};

// Every member that is not evicted, so that an outage does not shift the groups.
std::vector<NodeId> Shuffle(const View& view, uint64_t shuffle) {
  std::vector<NodeId> ring;
  for (const auto& [id, member] : view.members) {
    if (member.duty != Duty::kEvicted) ring.push_back(id);
  }
  std::ranges::sort(ring, {}, [shuffle](NodeId id) { return RingPlace(id, shuffle); });
  return ring;
}

const std::vector<NodeId>& RingOf(const Cluster& cluster) {
  std::vector<NodeId>& ring = cluster.derived().ring;
  if (ring.empty()) ring = Shuffle(cluster.view(), 0);
  return ring;
}

bool Contains(std::span<const NodeId> nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

Fitness FitnessOf(const Cluster& cluster, NodeId node, std::span<const NodeId> avoid,
                  bool avoid_slow) {
  if (!cluster.Healthy(node)) return Fitness::kFailed;
  const Member& member = *cluster.view().Find(node);
  if (member.fullness == Fullness::kExhausted) return Fitness::kExhausted;
  if (member.fullness == Fullness::kShort) return Fitness::kShort;
  if (member.fullness == Fullness::kFull) return Fitness::kFull;
  if (member.slow && avoid_slow) return Fitness::kSlow;
  if (member.warming) return Fitness::kWarming;
  return Contains(avoid, node) ? Fitness::kAvoided : Fitness::kGood;
}

// Where there are plenty of domains, a stripe is left a margin after losing a whole one.
size_t PreferredPerDomain(const View& view) {
  const Code code = view.settings.code;
  std::set<std::string_view> domains;
  for (const auto& [id, member] : view.members) {
    if (member.TakesWork()) domains.insert(member.domain);
    if (domains.size() == code.width()) return (code.m + 1) / 2;
  }
  return code.m;
}

StripeRoom RoomBeside(const View& view, std::span<const NodeId> holders) {
  StripeRoom room;
  for (const NodeId node : holders) {
    if (const Member* member = view.Find(node)) room.Add(*member);
  }
  return room;
}

bool NamesMachines(const View& view) {
  return std::ranges::any_of(view.members, [](auto& one) { return !one.second.machine.empty(); });
}

// Adds the fittest nodes to `chosen`, going round `ring` from `start`, until there are `count`. If
// they are `optional` it adds only good ones, and may fall short.
std::vector<NodeId> Choose(const Cluster& cluster, std::span<const NodeId> ring, size_t start,
                           std::vector<NodeId> chosen, size_t count, std::span<const NodeId> avoid,
                           bool optional = false) {
  const View& view = cluster.view();
  const size_t per_domain = MostPerDomain(view.settings);
  const size_t preferred = PreferredPerDomain(view);
  const bool avoid_slow = AvoidsSlowNodes(cluster);
  StripeRoom room = RoomBeside(view, chosen);
  std::vector<NodeId> order(ring.size());
  std::ranges::rotate_copy(ring, ring.begin() + start, order.begin());
  const auto add = [&](Fitness fitness, size_t domain_limit) {
    for (const NodeId node : order) {
      if (chosen.size() >= count) return;
      const Member& member = *view.Find(node);
      if (!member.TakesWork() || Contains(chosen, node)) continue;
      if (!room.Admits(member, domain_limit)) continue;
      if (FitnessOf(cluster, node, avoid, avoid_slow) != fitness) continue;
      room.Add(member);
      chosen.push_back(node);
    }
  };
  add(Fitness::kGood, preferred);
  for (const auto fitness : {Fitness::kGood, Fitness::kAvoided, Fitness::kWarming, Fitness::kSlow,
                             Fitness::kFull, Fitness::kShort, Fitness::kExhausted}) {
    if (optional && fitness > Fitness::kAvoided) return chosen;
    add(fitness, per_domain);
  }
  if (chosen.size() < count) {
    // The one that failed longest ago is the likeliest to have recovered.
    const auto rank = [&](NodeId node) { return std::pair(cluster.LastFailure(node), node); };
    std::ranges::sort(order, {}, rank);
    add(Fitness::kFailed, per_domain);
  }
  if (chosen.size() < count) {
    Fail(Fault::kUnavailable,
         "a stripe needs {} live nodes{}, at most {} in one failure domain, and there are {}",
         count, NamesMachines(view) ? " on different machines" : "", per_domain, chosen.size());
  }
  HARBOR_CHECK(std::set(chosen.begin(), chosen.end()).size() == count);
  return chosen;
}

using Pattern = std::vector<size_t>;

// Places on a ring, chosen so that every distance occurs about equally often. Then every two nodes
// share about equally many groups.
std::vector<Pattern> MakePatterns(size_t ring_size, size_t width) {
  std::vector<size_t> used(ring_size);
  std::vector<Pattern> patterns(kPatterns);
  uint64_t draws = 0;
  for (Pattern& pattern : patterns) {
    std::vector<size_t> free(ring_size);
    std::iota(free.begin(), free.end(), 0);
    while (pattern.size() < width && !free.empty()) {
      const auto cost = [&, draw = ++draws](size_t place) {
        size_t repeats = 0;
        for (const size_t other : pattern) {
          repeats += used[(place + ring_size - other) % ring_size];
        }
        return std::pair(repeats, Mix(draw << 32 | place));
      };
      const size_t best = std::ranges::min(free, {}, cost);
      for (const size_t other : pattern) {
        ++used[(best + ring_size - other) % ring_size];
        ++used[(other + ring_size - best) % ring_size];
      }
      pattern.push_back(best);
      std::erase(free, best);
    }
  }
  return patterns;
}

const Pattern& PatternOf(size_t number, size_t ring_size, size_t width) {
  thread_local std::map<std::pair<size_t, size_t>, std::vector<Pattern>> made;
  std::vector<Pattern>& patterns = made[{ring_size, width}];
  if (patterns.empty()) patterns = MakePatterns(ring_size, width);
  return patterns[number];
}

bool CanPlaceWithout(const View& view, const auto& lacks_space) {
  const Code code = view.settings.code;
  StripeRoom room;
  size_t usable = 0;
  bool any_lacks_space = false;
  for (const auto& [id, member] : view.members) {
    if (!member.TakesWork()) continue;
    any_lacks_space |= lacks_space(member);
    if (!lacks_space(member) && room.TryToAdd(member, code.m)) ++usable;
    if (usable == code.width()) return true;
  }
  // A shortage of nodes alone is not one of space.
  return !any_lacks_space;
}

bool CanPlaceBelow(const View& view, Fullness limit) {
  return CanPlaceWithout(view, [limit](const Member& member) { return member.fullness >= limit; });
}

// Every batch of every log asks.
bool CanPlaceBelow(const Cluster& cluster, Fullness limit) {
  const auto [known, is_new] = cluster.derived().can_place_below.try_emplace(limit);
  if (is_new) known->second = CanPlaceBelow(cluster.view(), limit);
  return known->second;
}

}  // namespace

uint64_t RingPlace(NodeId node, uint64_t shuffle) { return Mix(shuffle << 32 | Raw(node)); }

size_t MostPerDomain(const Settings& settings) { return std::max<size_t>(settings.code.m, 1); }

bool DomainHasRoom(const View& view, std::span<const NodeId> others, NodeId node) {
  return RoomBeside(view, others).Admits(*view.Find(node), MostPerDomain(view.settings));
}

bool MachineHasRoom(const View& view, std::span<const NodeId> others, NodeId node) {
  return RoomBeside(view, others).MachineIsFree(*view.Find(node));
}

std::vector<NodeId> PlaceInGroup(const Cluster& cluster, uint64_t seed) {
  const size_t width = cluster.settings().code.width();
  const std::vector<NodeId>& ring = RingOf(cluster);
  const uint64_t group = Mix(seed) % (kPatterns * std::max<size_t>(ring.size(), 1));
  std::vector<NodeId> candidates;
  for (const size_t place : PatternOf(group % kPatterns, ring.size(), width)) {
    candidates.push_back(ring[(group / kPatterns + place) % ring.size()]);
  }
  // Each group has stand-ins of its own, for members that are unfit or crowd a domain.
  std::ranges::copy(Shuffle(cluster.view(), group + 1), std::back_inserter(candidates));
  std::vector<NodeId> nodes = Choose(cluster, candidates, 0, {}, width, {});
  // Reads and rebuilds weigh on some indices more than others, so each node gets each in turn.
  std::ranges::sort(nodes, {}, [seed](NodeId id) { return Mix(Mix(seed) ^ Raw(id)); });
  return nodes;
}

std::vector<NodeId> PlaceNearSelf(const Cluster& cluster, std::span<const NodeId> avoid) {
  const std::vector<NodeId>& ring = RingOf(cluster);
  const size_t start = std::ranges::find(ring, cluster.self()) - ring.begin();
  return Choose(cluster, ring, start, {}, cluster.settings().code.width(), avoid);
}

std::vector<NodeId> AddExtras(const Cluster& cluster, std::vector<NodeId> nodes, size_t extras,
                              std::span<const NodeId> avoid) {
  const std::vector<NodeId>& ring = RingOf(cluster);
  const size_t start = std::ranges::find(ring, cluster.self()) - ring.begin();
  const size_t count = nodes.size() + extras;
  return Choose(cluster, ring, start, std::move(nodes), count, avoid, /*optional=*/true);
}

NodeId PlaceReplacement(const Cluster& cluster, std::span<const NodeId> others, uint64_t seed) {
  const std::vector<NodeId> ring = Shuffle(cluster.view(), Mix(seed) >> 32);
  return Choose(cluster, ring, 0, {others.begin(), others.end()}, others.size() + 1, {}).back();
}

bool AvoidsSlowNodes(const Cluster& cluster) {
  const View& view = cluster.view();
  const size_t slow = CountShunned(view);
  if (slow == 0 || slow > MostShunned(view)) return false;
  const size_t preferred = std::max<size_t>(PreferredPerDomain(view), 1);
  StripeRoom room;
  size_t usable = 0;
  for (const auto& [id, member] : view.members) {
    if (!member.TakesWork() || FitnessOf(cluster, id, {}, true) >= Fitness::kSlow) continue;
    if (room.TryToAdd(member, preferred)) ++usable;
    if (usable == view.settings.code.width()) return true;
  }
  return false;
}

bool HasRoom(const Cluster& cluster) { return CanPlaceBelow(cluster, Fullness::kFull); }

bool HasRoom(const View& view) { return CanPlaceBelow(view, Fullness::kFull); }

bool HasReserveToSpare(const Cluster& cluster) { return CanPlaceBelow(cluster, Fullness::kShort); }

bool HasRoomForDeletes(const Cluster& cluster) {
  return CanPlaceBelow(cluster, Fullness::kExhausted);
}

bool HasRoomForDeletes(const View& view) { return CanPlaceBelow(view, Fullness::kExhausted); }

bool IsDownTo(const View& view, Headroom level) {
  const auto is_down = [level](const Member& member) { return member.headroom >= level; };
  int64_t majority = 0;
  for (const auto& [id, member] : view.members) {
    if (member.TakesWork()) majority += is_down(member) ? 1 : -1;
  }
  return majority > 0 || !CanPlaceWithout(view, is_down);
}

}  // namespace harbor
