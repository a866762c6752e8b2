#include "cluster/members/placement/move_pacing.h"

namespace harbor {
namespace {

// With one, a log that cannot move would hold up all the others.
constexpr size_t kLeastAtOnce = 2;
// A node with hundreds of logs still gets them all in so many turns.
constexpr size_t kMostTurns = 16;

}  // namespace

std::vector<Move> MovesToBegin(const View& view, std::vector<Move> plan) {
  if (plan.empty()) return plan;
  const FitOwners fit(view);
  const size_t at_once = kLeastAtOnce + view.log_count() / fit.nodes().size() / kMostTurns;
  std::map<NodeId, size_t> begun;
  std::vector<Move> moves;
  for (const Move& move : plan) {
    const Member* owner = view.Find(move.from);
    const bool can_wait = owner != nullptr && fit.MayKeep(*owner);
    if (!can_wait || begun[move.to]++ < at_once) moves.push_back(move);
  }
  return moves;
}

}  // namespace harbor
