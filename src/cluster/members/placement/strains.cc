#include "cluster/members/placement/strains.h"

#include <algorithm>
#include <ranges>

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/placement.h"

namespace harbor {
namespace {

// One thread does most of a node's work, so it has no use for more millicores than these. Nodes
// that work hard side by side get less each, since they share caches and the network's interrupts.
constexpr uint64_t kMostAlone = 1300;
constexpr uint64_t kMostSideBySide = 1100;
// Beside the logs' weights, in percent of a node's mean: for holding blocks, and for a stream.
constexpr uint64_t kHolderPercent = 40;
constexpr uint64_t kLanderPercent = 45;
// Measured strains that are closer than this count as equal.
constexpr uint64_t kMarginPercent = 5;
// A machine that has just lost a node looks empty, and may be about to lose the rest.
constexpr uint64_t kSuspectPercent = 130;
// A log below half of the mean weight moves only if it is this much of its node's load.
constexpr uint64_t kLeastReliefPercent = 3;
// Heirs and donors are ranked for a log of the mean weight. Another may suit the next few better.
constexpr size_t kMostCompared = 4;
constexpr uint64_t kScale = 1'000'000;

// A node that the map lacks is taken for the mean of the others, on a machine of its own.
uint64_t MeanMillicores(const LoadMap& map) {
  std::map<uint64_t, uint64_t> machines;
  for (const auto& [id, cores] : map.nodes) {
    machines[cores.machine] = cores.millicores;
  }
  uint64_t sum = 0;
  for (const auto& [id, millicores] : machines) {
    sum += millicores;
  }
  return map.nodes.empty() ? kMostAlone : sum / map.nodes.size();
}

}  // namespace

Strains::Strain Strains::Share::With(int64_t more) const {
  return (load + more) * kScale / std::max<uint64_t>(millicores, 1);
}

Strains::Strains(const View& view, const FitOwners& fit, const LoadMap& map)
    : view_(view), map_(map), is_measured_(map.weights.size() == view.log_count()) {
  const auto mean = static_cast<uint32_t>(MeanMillicores(map));
  for (const NodeId id : fit.nodes()) {
    const auto found = map.nodes.find(id);
    const NodeCores cores = found != map.nodes.end() ? found->second : NodeCores{Raw(id), mean};
    const auto power_of = [&](uint64_t most) {
      return std::min<uint64_t>(cores.millicores, most) * cores.speed / kUsual;
    };
    const uint64_t own = power_of(cores.quota != 0 ? cores.quota : kMostAlone);
    Machine& machine = machines_[cores.machine];
    machine.millicores = power_of(cores.millicores);
    machine.shared.millicores = std::min(
        machine.shared.millicores + std::min(own, power_of(kMostSideBySide)), machine.millicores);
    nodes_.emplace_hint(
        nodes_.end(), id,
        Node{id, &machine, fit.IsSuspect(id), {0, std::min(own, power_of(kMostAlone))}});
  }
  for (const auto& [id, machine] : machines_) {
    site_.millicores += machine.shared.millicores;
  }
  for (uint32_t log = 0; log < view.log_count(); ++log) {
    whole_load_ += WeightOf(LogId{log});
  }
  if (is_measured_) AddFixedLoads(view);
}

void Strains::AddFixedLoads(const View& view) {
  const uint64_t mean = whole_load_ / nodes_.size();
  const auto add = [&](Node& node, uint64_t percent) {
    Add(node, static_cast<int64_t>(mean * percent / 100));
    whole_load_ += mean * percent / 100;
  };
  for (auto& [id, node] : nodes_) {
    add(node, kHolderPercent);
  }
  for (const LogId stream : FirstChoicesAsPrimary(view)) {
    const auto lander = nodes_.find(view.OwnerOf(stream).node);
    if (lander != nodes_.end()) add(lander->second, kLanderPercent);
  }
}

int64_t Strains::WeightOf(LogId log) const {
  return is_measured_ ? map_.weights.at(Raw(log)) : kUsual;
}

void Strains::Keep(NodeId node, LogId log) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  Add(found->second, WeightOf(log));
  found->second.logs.push_back(log);
}

Strains::Strain Strains::StrainOf(const Node& node, int64_t more) {
  return std::max(node.own.With(more), node.machine->shared.With(more));
}

Strains::Strain Strains::RankAsHeir(const Node& node, int64_t weight) const {
  const Strain strain = StrainOf(node, weight);
  if (!node.is_suspect) return strain;
  return map_.nodes.empty() ? strain + 1 : strain * kSuspectPercent / 100;
}

Strains::Strain Strains::WithMargin(Strain strain) const {
  return is_measured_ ? strain + strain * kMarginPercent / 100 : strain;
}

void Strains::Rank() {
  if (!ring_.empty()) return;
  for (auto& [id, node] : nodes_) {
    ring_.emplace_back(RingPlace(id), &node);
    node.machine->nodes.emplace(node.own.With(kUsual), id, &node);
  }
  std::ranges::sort(ring_, {}, [](const auto& at) { return std::pair(at.first, at.second->id); });
  for (auto& [id, machine] : machines_) {
    Rank(machine);
  }
}

void Strains::Rank(Machine& machine) {
  Node* lightest = std::get<Node*>(*machine.nodes.begin());
  Node* heaviest = std::get<Node*>(*machine.nodes.rbegin());
  heirs_.erase(machine.as_heir);
  donors_.erase(machine.as_donor);
  heirs_.insert(machine.as_heir = {RankAsHeir(*lightest, kUsual), lightest->id, lightest});
  donors_.insert(machine.as_donor = {StrainOf(*heaviest, 0), heaviest->id, heaviest});
}

void Strains::Add(Node& node, int64_t weight) {
  Machine& machine = *node.machine;
  machine.nodes.erase({node.own.With(kUsual), node.id, &node});
  node.own.load += weight;
  machine.shared.load += weight;
  site_.load += weight;
  if (ring_.empty()) return;
  machine.nodes.emplace(node.own.With(kUsual), node.id, &node);
  Rank(machine);
}

Strains::Node& Strains::BestHeir(int64_t weight) const {
  Node* best = std::get<Node*>(*heirs_.begin());
  for (const auto& [rank, id, node] : heirs_ | std::views::take(kMostCompared)) {
    if (RankAsHeir(*node, weight) < RankAsHeir(*best, weight)) best = node;
  }
  return *best;
}

bool Strains::IsLightestOnItsMachine(const Node& node) {
  return node.own.With(kUsual) == std::get<0>(*node.machine->nodes.begin());
}

// The walk is long only while few nodes qualify, and then few logs are left to give.
Strains::Node& Strains::NearestHeir(int64_t weight, NodeId last_owner, Strain worst) const {
  const auto first = std::ranges::lower_bound(ring_, RingPlace(last_owner), {},
                                              [](const auto& place) { return place.first; });
  for (size_t step = 0; step < ring_.size(); ++step) {
    Node& node = *ring_[(first - ring_.begin() + step) % ring_.size()].second;
    if (IsLightestOnItsMachine(node) && RankAsHeir(node, weight) <= worst) return node;
  }
  return BestHeir(weight);
}

NodeId Strains::GiveAway(LogId log, NodeId last_owner) {
  Rank();
  const int64_t weight = WeightOf(log);
  Node& heir = NearestHeir(weight, last_owner, WithMargin(RankAsHeir(BestHeir(weight), weight)));
  Add(heir, weight);
  return heir.id;
}

std::vector<Move> Strains::EvenOut() {
  Rank();
  std::vector<Move> moves;
  const Strain mean = site_.With(0);
  while (!donors_.empty()) {
    Machine& machine = *std::get<Node*>(*donors_.rbegin())->machine;
    if (const std::optional<Move> move = Relieve(machine, mean)) {
      moves.push_back(*move);
    } else {
      donors_.erase(machine.as_donor);
    }
  }
  return moves;
}

std::optional<Move> Strains::Relieve(Machine& machine, Strain mean) {
  for (const auto [rank, id, node] :
       machine.nodes | std::views::reverse | std::views::take(kMostCompared)) {
    if (StrainOf(*node, 0) < mean) break;
    if (const std::optional<Move> move = MoveBack(*node, mean)) return move;
    if (const std::optional<Move> move = MoveOff(*node)) return move;
  }
  return MoveWithin(machine);
}

// A former owner on another machine still has the log's filters and indexes on its disk, which any
// other heir would have to fetch. So the latest is preferred, if it is below its share, or about as
// light as any node.
std::optional<Move> Strains::MoveBack(Node& donor, Strain mean) {
  std::optional<std::tuple<MetaStore::Revision, size_t, NodeId>> latest;
  for (size_t place = 0; place < donor.logs.size(); ++place) {
    const LogId log = donor.logs[place];
    const Owner owner = view_.OwnerOf(log);
    const int64_t weight = WeightOf(log);
    if (!owner.former || !IsWorthMoving(weight, donor)) continue;
    for (const auto& [id, left_at] : owner.former->left_at) {
      const auto former = nodes_.find(id);
      if (former == nodes_.end() || former->second.machine == donor.machine) continue;
      const Node& heir = former->second;
      const Strain after = RankAsHeir(heir, weight);
      const bool has_room =
          after <= WithMargin(mean) || (IsLightestOnItsMachine(heir) &&
                                        after <= WithMargin(RankAsHeir(BestHeir(weight), weight)));
      if (!has_room || WithMargin(after) >= StrainOf(donor, 0)) continue;
      const std::tuple found(left_at != 0 ? left_at : view_.RevisionOf(OwnerKey(log)), place, id);
      if (!latest || found > *latest) latest = found;
    }
  }
  if (!latest) return std::nullopt;
  const auto [left_at, place, heir] = *latest;
  return Transfer(donor, place, nodes_.at(heir));
}

// Of the logs that another machine could take, the one that leaves the two least strained.
std::optional<Move> Strains::MoveOff(Node& donor) {
  const Strain before = StrainOf(donor, 0);
  std::optional<size_t> best;
  Strain least = before;
  for (size_t place = 0; place < donor.logs.size(); ++place) {
    const int64_t weight = WeightOf(donor.logs[place]);
    const Node& heir = BestHeir(weight);
    const Strain after = WithMargin(RankAsHeir(heir, weight));
    if (heir.machine == donor.machine || after >= before || !IsWorthMoving(weight, donor)) continue;
    const Strain higher = std::max(after, StrainOf(donor, -weight));
    if (higher > least) continue;
    least = higher;
    best = place;
  }
  if (!best) return std::nullopt;
  const int64_t weight = WeightOf(donor.logs[*best]);
  Node& lightest = BestHeir(weight);
  Node& nearest = NearestHeir(weight, donor.id, RankAsHeir(lightest, weight));
  return Transfer(donor, *best, nearest.machine == donor.machine ? lightest : nearest);
}

std::optional<Move> Strains::MoveWithin(Machine& machine) {
  Node& heir = *std::get<Node*>(*machine.nodes.begin());
  for (const auto& [rank, id, donor] : machine.nodes | std::views::reverse) {
    std::optional<size_t> best;
    Strain least = donor->own.With(0);
    for (size_t place = 0; place < donor->logs.size(); ++place) {
      const int64_t weight = WeightOf(donor->logs[place]);
      const Strain after = WithMargin(heir.own.With(weight));
      const Strain higher = std::max(after, donor->own.With(-weight));
      if (after >= donor->own.With(0) || higher > least || !IsWorthMoving(weight, *donor)) continue;
      least = higher;
      best = place;
    }
    if (best) return Transfer(*donor, *best, heir);
    // The rest are no heavier than the mean.
    if (donor->own.load * machine.nodes.size() <= machine.shared.load) break;
  }
  return std::nullopt;
}

bool Strains::IsWorthMoving(int64_t weight, const Node& donor) const {
  return 2 * weight >= int64_t{kUsual} ||
         100 * static_cast<uint64_t>(weight) >= kLeastReliefPercent * donor.own.load;
}

Move Strains::Transfer(Node& donor, size_t place, Node& heir) {
  const LogId log = donor.logs[place];
  donor.logs.erase(donor.logs.begin() + static_cast<ptrdiff_t>(place));
  Add(donor, -WeightOf(log));
  Add(heir, WeightOf(log));
  return {log, donor.id, heir.id};
}

uint64_t Strains::UsableOn(const Machine& machine) const {
  return std::min(machine.shared.millicores,
                  machine.millicores * kUsual / std::max(map_.overhead, kUsual));
}

uint64_t Strains::UsableMillicores() const {
  uint64_t sum = 0;
  for (const auto& [id, machine] : machines_) {
    sum += UsableOn(machine);
  }
  return sum;
}

uint64_t Strains::PercentBusy(NodeId id) const {
  const Node& node = nodes_.at(id);
  const Share machine{node.machine->shared.load, UsableOn(*node.machine)};
  return std::max(node.own.With(0), machine.With(0)) * map_.demand.value_or(0) /
         std::max<uint64_t>(whole_load_, 1) / (kScale / 100);
}

}  // namespace harbor
