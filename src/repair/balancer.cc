#include "repair/balancer.h"

#include <algorithm>
#include <cmath>

namespace harbor {
namespace {

constexpr size_t kMovesPerRound = 1024;

// The bytes of one log's tables on each node.
class Shares {
 public:
  explicit Shares(const View& view) {
    for (const auto& [id, member] : view.members) {
      if (member.TakesWork()) bytes_[id] = 0;
    }
  }

  void Add(const Extent& extent) {
    const auto length = static_cast<double>(extent.length);
    for (const Holder& holder : extent.holders) {
      bytes_[holder.node] += length;
      total_ += length;
      squares_ += length * length;
    }
  }

  double mean() const { return total_ / static_cast<double>(bytes_.size()); }
  double& operator[](NodeId node) { return bytes_[node]; }

  // Those with so little that chance does not explain it, so that a steady cluster moves nothing.
  std::vector<NodeId> Needy(const View& view) const {
    const double deviation = std::sqrt(squares_ / static_cast<double>(bytes_.size()));
    const double least = mean() - std::max(mean() / 4, 3 * deviation);
    std::vector<NodeId> needy;
    for (const auto& [node, bytes] : bytes_) {
      const Member* member = view.Find(node);
      if (bytes < least && member != nullptr && member->TakesWork() && !member->full) {
        needy.push_back(node);
      }
    }
    return needy;
  }

 private:
  std::map<NodeId, double> bytes_;
  double total_ = 0;
  double squares_ = 0;
};

}  // namespace

Balancer::Balancer(Cluster& cluster, Catalog& catalog, Ledger& ledger, Duration interval)
    : cluster_(cluster), catalog_(catalog), ledger_(ledger) {
  scope_.Spawn(Run(std::max<Duration>(interval, 1s)));
}

Task<> Balancer::Run(Duration interval) {
  const auto settled = [](const auto& member) {
    return member.second.TakesWork() || member.second.duty == Duty::kEvicted;
  };
  for (size_t moved = 0;;) {
    co_await Sleep(moved > 0 ? 1s : interval);
    while (moved > 0 && !ledger_.idle()) {
      co_await ledger_.changed().WaitFor(1s);
    }
    const bool calm = catalog_.writable() && ledger_.idle() &&
                      std::ranges::all_of(cluster_.view().members, settled);
    moved = calm ? co_await ProposeMoves() : 0;
  }
}

// A move never crowds a failure domain more than the stripe's worst one is already.
bool Balancer::KeepsDomainsApart(const Extent& extent, size_t index, NodeId target) const {
  const View& view = cluster_.view();
  std::map<std::string_view, size_t> in_domain;
  size_t worst = 0;
  for (const Holder& holder : extent.holders) {
    const Member* member = view.Find(holder.node);
    if (member == nullptr || holder.node == target) return false;
    worst = std::max(worst, ++in_domain[member->domain]);
  }
  --in_domain[view.Find(extent.holders[index].node)->domain];
  const Member* member = view.Find(target);
  return member != nullptr && in_domain[member->domain] < worst;
}

Task<size_t> Balancer::ProposeMoves() {
  const auto lasts = [this](const Extent& extent) {
    return extent.id.kind == StreamKind::kTable && !catalog_.Fading(extent.id);
  };
  Shares shares(cluster_.view());
  co_await VisitSealed(catalog_, [&](const Extent& extent) {
    if (lasts(extent)) shares.Add(extent);
  });
  const std::vector<NodeId> needy = shares.Needy(cluster_.view());
  size_t moves = 0;
  if (needy.empty()) co_return moves;

  const auto share_of = [&shares](const Holder& holder) { return shares[holder.node]; };
  co_await VisitSealed(catalog_, [&](const Extent& extent) {
    if (moves == kMovesPerRound || !lasts(extent)) return;
    const auto donor = std::ranges::max_element(extent.holders, {}, share_of);
    const size_t index = donor - extent.holders.begin();
    const auto length = static_cast<double>(extent.length);
    for (size_t turn = 0; turn < needy.size(); ++turn) {
      const NodeId target = needy[(moves + turn) % needy.size()];
      if (shares[target] + length > std::min(shares.mean(), shares[donor->node] - length)) continue;
      if (!KeepsDomainsApart(extent, index, target)) continue;
      if (!ledger_.ProposeMove(extent.id, index, target)) return;
      shares[donor->node] -= length;
      shares[target] += length;
      ++moves;
      return;
    }
  });
  co_return moves;
}

}  // namespace harbor
