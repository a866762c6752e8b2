#include "storage/repair/balancer.h"

#include <algorithm>
#include <cmath>

#include "cluster/members/placement/placement.h"
#include "core/base/checksum.h"

namespace harbor {
namespace {

constexpr size_t kMovesPerRound = 1024;
constexpr size_t kSampledDisks = 24;

double Mean(const std::map<NodeId, double>& bytes) {
  double mean = 0;
  for (const auto& [node, held] : bytes) {
    mean += held / static_cast<double>(bytes.size());
  }
  return mean;
}

std::map<NodeId, double> Sample(std::map<NodeId, double> bytes) {
  std::map<NodeId, double> sample;
  while (!bytes.empty() && sample.size() < kSampledDisks) {
    sample.insert(bytes.extract(std::next(bytes.begin(), Random() % bytes.size())));
  }
  return sample;
}

// The nodes that fall short of `mean` by more than `part` of it, and by more than `noise` bytes,
// each with the part that it lacks.
std::map<NodeId, double> FarBelow(double mean, const std::map<NodeId, double>& bytes, double part,
                                  double noise) {
  std::map<NodeId, double> below;
  for (const auto& [node, held] : bytes) {
    if (held < mean - std::max(part * mean, noise)) below[node] = 1 - held / mean;
  }
  return below;
}

// A node takes a copy if this fraction of it fits under its goal. The fraction varies from round to
// round, so that a node is filled even where its due of each log is less than one copy.
double Rounding(uint64_t round, NodeId node) {
  constexpr uint64_t kSteps = 1024;
  return static_cast<double>(Mix(round + Raw(node)) % kSteps + 1) / kSteps;
}

}  // namespace

// The bytes of one log's tables on each node.
class Balancer::Shares {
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
    }
    const auto width = static_cast<double>(extent.holders.size());
    const double chance = width / static_cast<double>(bytes_.size());
    total_ += width * length;
    variance_ += chance * (1 - chance) * length * length;
    largest_ = std::max(largest_, length);
  }

  const std::map<NodeId, double>& bytes() const { return bytes_; }
  double mean() const { return total_ / static_cast<double>(bytes_.size()); }
  // How far random placement alone may leave a node from the mean, over `logs` logs like this one.
  // It is at least one copy, since moving a copy to close a smaller gap would open another.
  double Noise(size_t logs, double deviations) const {
    return std::max(deviations * std::sqrt(variance_ * static_cast<double>(logs)), largest_);
  }
  double& operator[](NodeId node) { return bytes_[node]; }

 private:
  std::map<NodeId, double> bytes_;
  double total_ = 0;
  double variance_ = 0;  // Of a node's share, if holders are drawn at random.
  double largest_ = 0;
};

Balancer::Balancer(Cluster& cluster, Catalog& catalog, Ledger& ledger, Surveyor& surveyor,
                   Duration interval)
    : cluster_(cluster), catalog_(catalog), ledger_(ledger), surveyor_(surveyor) {
  scope_.Spawn(Run(std::max<Duration>(interval, 1s)));
}

Task<> Balancer::Run(Duration interval) {
  for (size_t moved = 0;;) {
    co_await Sleep(moved > 0 ? 1s : interval);
    while (moved > 0 && !ledger_.idle()) {
      co_await ledger_.changed().WaitFor(1s);
    }
    const bool calm = catalog_.writable() && ledger_.idle();
    moved = calm ? co_await ProposeMoves() : 0;
  }
}

// A move may not put more of a stripe in one failure domain than its fullest domain has now,
// nor a second block on a machine.
bool Balancer::KeepsDomainsApart(const Extent& extent, size_t index, NodeId target) const {
  const View& view = cluster_.view();
  std::map<std::string_view, size_t> in_domain;
  size_t worst = 0;
  std::vector<NodeId> staying;
  for (const Holder& holder : extent.holders) {
    const Member* member = view.Find(holder.node);
    if (member == nullptr || holder.node == target) return false;
    worst = std::max(worst, ++in_domain[member->domain]);
    if (holder.node != extent.holders[index].node) staying.push_back(holder.node);
  }
  --in_domain[view.Find(extent.holders[index].node)->domain];
  const Member* member = view.Find(target);
  return member != nullptr && in_domain[member->domain] < worst &&
         MachineHasRoom(view, staying, target);
}

Balancer::ByNode Balancer::KnownDisks(const Shares& shares) const {
  ByNode disks;
  for (const auto& [node, bytes] : surveyor_.table_bytes()) {
    if (shares.bytes().contains(node)) disks[node] = static_cast<double>(bytes);
  }
  return disks;
}

// The sweep's figures can be minutes old. While data grows, that makes some disks look empty, and
// after it has shrunk, the mean look high. So those disks and a sample of all are asked again.
Task<Balancer::ByNode> Balancer::FindEmptyDisks(const Shares& shares) {
  // This margin is tighter than the one for a single log. All logs fill a disk at once, and those
  // that come late give nothing if it is already within the margin.
  constexpr double kMargin = 0.1;
  const double noise = shares.Noise(cluster_.view().log_count(), 1);
  ByNode disks = KnownDisks(shares);
  const ByNode doubted = FarBelow(Mean(disks), disks, kMargin, noise);
  if (doubted.empty()) co_return doubted;

  // A new owner knows only a few disks, which may happen to be the fuller ones.
  ByNode sample = Sample(shares.bytes());
  std::set<NodeId> asked;
  for (const auto& [node, bytes] : shares.bytes()) {
    if (doubted.contains(node) || sample.contains(node)) asked.insert(node);
  }
  co_await surveyor_.Survey({asked.begin(), asked.end()});
  disks = KnownDisks(shares);
  std::erase_if(sample, [&disks](const auto& disk) { return !disks.contains(disk.first); });
  for (auto& [node, bytes] : sample) {
    bytes = disks.at(node);
  }
  ByNode empty = FarBelow(std::min(Mean(disks), Mean(sample)), disks, kMargin, noise);
  std::erase_if(empty, [&](const auto& disk) { return !doubted.contains(disk.first); });
  co_return empty;
}

// Gives the bytes of this log that each needy node should hold. A large log has enough tables to
// show which nodes hold too little. A small log has not, so it also compares whole disks, whose
// sizes its sweep collects.
Task<Balancer::ByNode> Balancer::SetGoals(const Shares& shares) {
  ByNode goals = filling_;
  for (const auto& [node, lack] : co_await FindEmptyDisks(shares)) {
    // Most nodes hold none of a small log. If each log gave its whole mean, the disk would double.
    goals.emplace(node, std::min(shares.mean(), shares.bytes().at(node) + lack * shares.mean()));
  }
  for (const auto& [node, lack] :
       FarBelow(shares.mean(), shares.bytes(), 0.25, shares.Noise(1, 3))) {
    goals[node] = shares.mean();
  }
  std::erase_if(goals, [this](const auto& goal) {
    const Member* member = cluster_.view().Find(goal.first);
    return member == nullptr || !member->TakesWork() || member->Full() || member->slow;
  });
  co_return goals;
}

Task<size_t> Balancer::ProposeMoves() {
  const auto lasts = [this](const Extent& extent) {
    return extent.id.kind == StreamKind::kTable && !catalog_.Fading(extent.id);
  };
  Shares shares(cluster_.view());
  co_await VisitSealed(catalog_, [&](const Extent& extent) {
    if (lasts(extent)) shares.Add(extent);
  });
  const ByNode goals = co_await SetGoals(shares);
  filling_.clear();
  size_t moves = 0;
  if (goals.empty()) co_return moves;

  const std::vector<std::pair<NodeId, double>> targets(goals.begin(), goals.end());
  const uint64_t round = Random();
  const auto share_of = [&](const Holder& holder) {
    return goals.contains(holder.node) ? 0 : shares[holder.node];
  };
  co_await VisitSealed(catalog_, [&](const Extent& extent) {
    if (moves == kMovesPerRound || !lasts(extent)) return;
    const auto donor = std::ranges::max_element(extent.holders, {}, share_of);
    if (share_of(*donor) <= shares.mean()) return;
    const size_t index = donor - extent.holders.begin();
    const auto length = static_cast<double>(extent.length);
    for (size_t turn = 0; turn < targets.size(); ++turn) {
      const auto [target, goal] = targets[(moves + turn) % targets.size()];
      if (shares[target] + Rounding(round, target) * length > goal) continue;
      if (!KeepsDomainsApart(extent, index, target)) continue;
      if (!ledger_.ProposeMove(extent.id, index, target)) return;
      shares[donor->node] -= length;
      shares[target] += length;
      filling_[target] = goal;
      ++moves;
      return;
    }
  });
  co_return moves;
}

}  // namespace harbor
