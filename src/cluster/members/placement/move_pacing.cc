#include "cluster/members/placement/move_pacing.h"

#include <set>

#include "cluster/members/records/load_map.h"

namespace harbor {
namespace {

// With one, a log that cannot move would hold up all the others.
constexpr size_t kLeastAtOnce = 2;
// A node with hundreds of logs still gets them all in so many turns.
constexpr size_t kMostTurns = 16;

// A plan counts on its earlier moves, but moves end in any order, and every node plans anew after
// each. A log that came before another had made room for it would be sent away again. So no node or
// machine gives and takes at once. See journal/bugs/logs-handed-back-and-forth.md.
class EarlierMoves {
 public:
  explicit EarlierMoves(LoadMap map) : map_(std::move(map)) {}

  // Returns whether the move must wait for one that was added before it.
  bool Add(const Move& move) {
    const uint64_t from = MachineOf(move.from);
    const uint64_t to = MachineOf(move.to);
    const bool waits = nodes_.Oppose(Raw(move.from), Raw(move.to)) || machines_.Oppose(from, to);
    nodes_.Add(Raw(move.from), Raw(move.to));
    if (from != to) machines_.Add(from, to);
    return waits;
  }

 private:
  struct Flows {
    std::set<uint64_t> givers;
    std::set<uint64_t> takers;

    bool Oppose(uint64_t from, uint64_t to) const {
      return takers.contains(from) || givers.contains(to);
    }
    void Add(uint64_t from, uint64_t to) {
      givers.insert(from);
      takers.insert(to);
    }
  };

  uint64_t MachineOf(NodeId node) const {
    const auto found = map_.nodes.find(node);
    return found != map_.nodes.end() ? found->second.machine : Raw(node);
  }

  const LoadMap map_;
  Flows nodes_;
  Flows machines_;
};

}  // namespace

std::vector<Move> MovesToBegin(const View& view, std::vector<Move> plan) {
  if (plan.empty()) return plan;
  const FitOwners fit(view);
  const size_t at_once = kLeastAtOnce + view.log_count() / fit.nodes().size() / kMostTurns;
  std::map<NodeId, size_t> begun;
  EarlierMoves earlier(LoadMapOf(view));
  std::vector<Move> moves;
  for (const Move& move : plan) {
    const Member* owner = view.Find(move.from);
    const bool can_wait = owner != nullptr && fit.MayKeep(*owner);
    if (!can_wait || (!earlier.Add(move) && begun[move.to]++ < at_once)) moves.push_back(move);
  }
  return moves;
}

}  // namespace harbor
