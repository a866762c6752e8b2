#include "cluster/members/placement/planning.h"

#include <algorithm>
#include <set>

#include "cluster/members/placement/strains.h"
#include "core/base/checksum.h"

namespace harbor {
namespace {

constexpr Duration kStandInTurn = 5s;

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

std::vector<Move> PlanMovesFrom(LogId first, const View& view, const LoadMap& map, bool balance) {
  const FitOwners fit(view);
  if (fit.nodes().empty()) return {};
  Strains strains(view, fit, map);
  const std::vector<Move> moves = PlaceLogs(first, view, fit, strains);
  return moves.empty() && balance ? strains.EvenOut() : moves;
}

}  // namespace

std::vector<Move> PlaceLogs(LogId first, const View& view, const FitOwners& fit, Strains& strains) {
  const std::vector<NodeId>& nodes = fit.nodes();
  std::vector<Move> moves;
  for (uint32_t number = 0; number < view.log_count(); ++number) {
    const LogId log{Raw(first) + number};
    const NodeId node = view.OwnerOf(log).node;
    const Member* owner = view.Find(node);
    if (node == NodeId{}) {
      // Not by the loads, or each claim would shift all the others, and nodes would race for them.
      moves.push_back({.log = log, .to = nodes[number % nodes.size()]});
      strains.Keep(moves.back().to, log);
    } else if (owner == nullptr || !owner->Alive()) {
      moves.push_back({.log = log});
    } else if (!fit.MayKeep(*owner)) {
      moves.push_back({.log = log, .from = node});
    } else {
      strains.Keep(node, log);
    }
  }
  SortByWhenOwnersLeft(view, moves);
  for (Move& move : moves) {
    if (move.to == NodeId{}) move.to = strains.GiveAway(move.log, view.OwnerOf(move.log).node);
  }
  return moves;
}

std::vector<Move> PlanMoves(const View& view, bool balance) {
  return PlanMovesFrom(LogId{0}, view, LoadMapOf(view), balance);
}

std::vector<Move> PlanBranchMoves(const View& view, bool balance) {
  std::vector<Move> moves;
  for (const Branch& branch : view.settings.branches.all) {
    if (!branch.HasLogs()) continue;
    std::ranges::copy(PlanMovesFrom(branch.LogFor(LogId{0}), view, {}, balance),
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
