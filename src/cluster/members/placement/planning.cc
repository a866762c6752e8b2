#include "cluster/members/placement/planning.h"

#include <algorithm>
#include <set>

#include "cluster/members/placement/placement.h"
#include "core/base/checksum.h"

namespace harbor {
namespace {

constexpr Duration kStandInTurn = 5s;

// The fit nodes, by how many logs they have.
class Loads {
 public:
  explicit Loads(const FitOwners& fit) : fit_(fit) {}

  void Add(NodeId node, size_t logs) {
    by_id_.emplace(logs, node);
    by_ring_.emplace(logs, fit_.IsSuspect(node), RingPlace(node), node);
  }

  bool AreUneven() const { return by_id_.rbegin()->first >= by_id_.begin()->first + 2; }

  // Of the lightest, the one that follows the last owner on the ring holds the log's open extent,
  // and has connections to its other holders. The choice also stays put while other nodes die.
  NodeId GiveToLightest(NodeId last_owner) {
    const auto [least, is_suspect, place, first] = *by_ring_.begin();
    const auto next = by_ring_.lower_bound({least, is_suspect, RingPlace(last_owner), NodeId{}});
    const bool is_as_good = next != by_ring_.end() && std::get<0>(*next) == least &&
                            std::get<bool>(*next) == is_suspect;
    const NodeId node = is_as_good ? std::get<NodeId>(*next) : first;
    Change(node, least, least + 1);
    return node;
  }

  NodeId TakeFromHeaviest() {
    const auto [most, node] = *by_id_.rbegin();
    Change(node, most, most - 1);
    return node;
  }

 private:
  void Change(NodeId node, size_t from, size_t to) {
    by_id_.erase({from, node});
    by_ring_.erase({from, fit_.IsSuspect(node), RingPlace(node), node});
    Add(node, to);
  }

  const FitOwners& fit_;
  std::set<std::pair<size_t, NodeId>> by_id_;
  std::set<std::tuple<size_t, bool, uint64_t, NodeId>>
      by_ring_;  // Suspects come last among equals.
};

std::optional<size_t> PlaceOf(const std::vector<NodeId>& nodes, NodeId node) {
  const auto found = std::ranges::lower_bound(nodes, node);
  if (found == nodes.end() || *found != node) return std::nullopt;
  return found - nodes.begin();
}

// The nodes of a machine are marked down one after another. If each one's logs went among those of
// the others, the heirs would shift under claims that are on their way.
void SortByWhenOwnersLeft(const View& view, std::vector<Move>& moves) {
  std::map<NodeId, std::vector<Move>> by_owner;
  for (const Move& move : std::exchange(moves, {})) {
    by_owner[view.OwnerOf(move.log).node].push_back(move);
  }
  std::set<std::pair<MetaStore::Revision, NodeId>> order;
  for (const auto& [node, its_moves] : by_owner) {
    const Member* owner = view.Find(node);
    order.emplace(owner != nullptr ? view.RevisionOf(MemberKey(owner->name)) : 0, node);
  }
  for (const auto& [revision, node] : order) {
    std::ranges::copy(by_owner[node], std::back_inserter(moves));
  }
}

// For as many logs as the cluster has, from `first` on.
std::vector<Move> PlanMovesFrom(LogId first, const View& view, bool balance) {
  const FitOwners fit(view);
  const std::vector<NodeId>& nodes = fit.nodes();
  if (nodes.empty()) return {};

  std::vector<std::vector<LogId>> owned(nodes.size());
  std::vector<Move> moves;
  for (uint32_t number = 0; number < view.settings.logs; ++number) {
    const LogId log{Raw(first) + number};
    const NodeId node = view.OwnerOf(log).node;
    const Member* owner = view.Find(node);
    if (node == NodeId{}) {
      // Not by the loads, or each claim would shift all the others, and nodes would race for them.
      moves.push_back({.log = log, .to = nodes[number % nodes.size()]});
      owned[number % nodes.size()].push_back(log);
    } else if (owner == nullptr || !owner->Alive()) {
      moves.push_back({.log = log});
    } else if (!fit.MayKeep(*owner)) {
      moves.push_back({.log = log, .from = node});
    } else if (const auto place = PlaceOf(nodes, node)) {
      owned[*place].push_back(log);
    }
  }
  const auto [least, most] = std::ranges::minmax_element(owned, {}, &std::vector<LogId>::size);
  if (moves.empty() && (!balance || most->size() < least->size() + 2)) return {};

  Loads loads(fit);
  for (size_t place = 0; place < nodes.size(); ++place) {
    loads.Add(nodes[place], owned[place].size());
  }
  SortByWhenOwnersLeft(view, moves);
  for (Move& move : moves) {
    if (move.to == NodeId{}) move.to = loads.GiveToLightest(view.OwnerOf(move.log).node);
  }
  if (!moves.empty()) return moves;

  while (loads.AreUneven()) {
    const NodeId node = loads.TakeFromHeaviest();
    std::vector<LogId>& logs = owned[*PlaceOf(nodes, node)];
    moves.push_back({.log = logs.back(), .from = node, .to = loads.GiveToLightest(node)});
    logs.pop_back();
  }
  return moves;
}

}  // namespace

std::vector<Move> PlanMoves(const View& view, bool balance) {
  return PlanMovesFrom(LogId{0}, view, balance);
}

std::vector<Move> PlanBranchMoves(const View& view, bool balance) {
  std::vector<Move> moves;
  for (const Branch& branch : view.settings.branches.all) {
    if (!branch.HasLogs()) continue;
    std::ranges::copy(PlanMovesFrom(branch.LogFor(LogId{0}), view, balance),
                      std::back_inserter(moves));
  }
  return moves;
}

// The line begins at a place among the ids that only the log decides, so that it hardly shifts as
// nodes come and go.
StandIns::StandIns(const FitOwners& fit, const Move& move) : nodes_(fit.nodes()) {
  const auto start = static_cast<NodeId>(Mix(Raw(move.log) + 1));
  first_ = std::ranges::lower_bound(nodes_, start) - nodes_.begin();
  for (const NodeId node : std::set{move.from, move.to}) {
    const std::optional<size_t> place = PlaceOf(nodes_, node);
    if (place) skipped_.push_back((*place + nodes_.size() - first_) % nodes_.size());
  }
  std::ranges::sort(skipped_);
}

NodeId StandIns::operator[](size_t place) const {
  HARBOR_CHECK(place < size());
  for (const size_t skipped : skipped_) {
    if (skipped <= place) ++place;
  }
  return nodes_[(first_ + place) % nodes_.size()];
}

bool StandIns::IsTurnOf(NodeId node, Duration ownerless) const {
  const auto turns = static_cast<size_t>(ownerless / kStandInTurn);
  const auto began = [&](size_t turns_ago) {
    return turns >= turns_ago && (*this)[(turns - turns_ago) % size()] == node;
  };
  return size() > 0 && (began(1) || began(2));
}

}  // namespace harbor
