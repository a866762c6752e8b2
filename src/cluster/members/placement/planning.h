#pragma once

// Who should own which log. Every node plans for itself, at each change, so a plan takes time in
// proportion to the nodes and logs, and not to their product.

#include "cluster/members/placement/health.h"

namespace harbor {

// A log that should change hands.
struct Move {
  LogId log{};
  NodeId from{};  // Its live owner, who lets go first; 0 if it has none.
  NodeId to{};
};

// Gives ownerless logs to the least strained nodes, empties nodes that may not keep theirs, and
// then, if `balance`, evens out the rest. Every node gets the same plan from the same view, and the
// rest of a plan stays the same as its moves happen.
std::vector<Move> PlanMoves(const View& view, bool balance);
// The same for each branch by itself, by count, so that none moves a log of the mirror.
std::vector<Move> PlanBranchMoves(const View& view, bool balance);

// The first step of a plan, for the logs from `first` on: has `strains` keep those that may stay,
// and yields the moves of the rest.
class Strains;
std::vector<Move> PlaceLogs(LogId first, const View& view, const FitOwners& fit, Strains& strains);

// The fit nodes that stand in, in this order, if a move's heir cannot claim the log.
class StandIns {
 public:
  // `fit` must outlive it.
  StandIns(const FitOwners& fit, const Move& move);

  size_t size() const { return nodes_.size() - skipped_.size(); }
  NodeId operator[](size_t place) const;
  // Whether `node` should try for a log that has had no owner for so long. Each in line gets two
  // turns, and then makes way, so that a slow etcd never has more than three claims of one log.
  bool IsTurnOf(NodeId node, Duration ownerless) const;

 private:
  const std::vector<NodeId>& nodes_;
  size_t first_ = 0;
  std::vector<size_t> skipped_;  // The places of the move's own nodes, from `first_`, in order.
};

}  // namespace harbor
