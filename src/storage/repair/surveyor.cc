#include "storage/repair/surveyor.h"

#include <algorithm>

#include "core/base/checksum.h"

namespace harbor {
namespace {

constexpr size_t kNodesPerBatch = 32;
constexpr Duration kRetryPause = 250ms;
constexpr Duration kSweepPause = 2s;
constexpr Duration kPausePerExtent = 100us;
constexpr int kSweepSlowdown = 10;
// Of the sweep, which may have passed between the last owner's last step and this one's first.
constexpr size_t kStepsOfATakeover = 4;
// So many logs may sweep at full pace, however few the nodes are.
constexpr size_t kFewLogs = 64;
// Each step of a large site's sweep is a handshake, which a site that is starting cannot spare. So
// a node that has just joined rests for up to a tenth of a lap.
constexpr size_t kFewNodes = 64;
constexpr Duration kRestPerNode = kSweepPause / 10;

}  // namespace

Surveyor::Surveyor(Cluster& cluster, Catalog& catalog, Ledger& ledger, Collector& collector,
                   Listings& listings)
    : cluster_(cluster),
      catalog_(catalog),
      ledger_(ledger),
      collector_(collector),
      listings_(listings) {
  scope_.Spawn(SurveyNewcomers());
  scope_.Spawn(Sweep());
}

// A survey walks the whole catalog, so a large log rests longer between them.
Duration Surveyor::Pause(Duration least) const {
  return std::max(least, static_cast<int64_t>(catalog_.sealed().size()) * kPausePerExtent);
}

Task<> Surveyor::SurveyNewcomers() {
  while (true) {
    while (ledger_.unsurveyed().empty()) {
      co_await ledger_.changed().Wait();
    }
    co_await Survey({ledger_.unsurveyed().begin(), ledger_.unsurveyed().end()});
    co_await Sleep(Pause(kRetryPause));
  }
}

// A node sweeps at about one pace, however many logs it owns.
size_t Surveyor::RoundsPerStep() const {
  return std::max<size_t>(
      cluster_.view().log_count() / std::max(cluster_.view().members.size(), kFewLogs), 1);
}

// The node before those whose turn it is by the cluster's time. So a new owner goes on about where
// the last one stopped, and short-lived owners still get round all nodes.
NodeId Surveyor::SweptBeforeTakeover() const {
  const std::map<NodeId, Member>& members = cluster_.view().members;
  if (members.empty()) return {};
  const uint64_t rounds = cluster_.clock().Steady() / (kSweepPause / 1ms);
  const uint64_t steps = rounds / RoundsPerStep() - kStepsOfATakeover;
  const uint64_t place = (steps + (Mix(Raw(catalog_.ids().log())) >> 32)) % members.size();
  return std::next(members.begin(), static_cast<ptrdiff_t>(place))->first;
}

Instant Surveyor::EndOfRestAfterJoining() const {
  const View& view = cluster_.view();
  const Member* self = view.Find(cluster_.self());
  if (self == nullptr || view.members.size() <= kFewNodes) return Now();
  const Duration rest =
      kRestPerNode * static_cast<int64_t>((view.members.size() - kFewNodes) * RoundsPerStep());
  return Now() + rest - std::clamp<Duration>(1ms * (WallNow() - self->since_ms), 0s, rest);
}

// One node at a time at a fixed pace, so a larger cluster takes longer but works no harder.
// Draining nodes are in every round, since an operator is waiting for them to be empty.
Task<> Surveyor::Sweep() {
  co_await Sleep(kSweepPause);
  NodeId last = SweptBeforeTakeover();
  const Instant rested = EndOfRestAfterJoining();
  for (size_t round = 0;; ++round) {
    const std::map<NodeId, Member>& members = cluster_.view().members;
    size_t steps = round == 0 ? kStepsOfATakeover : round % RoundsPerStep() == 0 ? 1 : 0;
    if (Now() < rested) steps = 0;
    for (; steps > 0 && !members.empty(); --steps) {
      const auto next = members.upper_bound(last);
      last = (next == members.end() ? members.begin() : next)->first;
      Doubt(last);
    }
    std::vector<NodeId> nodes;
    for (const auto& [id, member] : members) {
      const bool doubted = doubted_.erase(id) > 0 || !cluster_.Healthy(id) || ledger_.DiskFails(id);
      if (!member.Alive()) continue;
      if (doubted || member.duty == Duty::kDraining) nodes.push_back(id);
    }
    co_await Survey(std::move(nodes));
    co_await Sleep(kSweepSlowdown * Pause(kSweepPause / kSweepSlowdown));
  }
}

Task<> Surveyor::SurveyAll() {
  std::vector<NodeId> nodes;
  for (const auto& [id, member] : cluster_.view().members) {
    if (member.Alive()) nodes.push_back(id);
  }
  return Survey(std::move(nodes));
}

Task<> Surveyor::Survey(std::vector<NodeId> nodes) {
  for (size_t at = 0; at < nodes.size(); at += kNodesPerBatch) {
    co_await SurveyBatch(std::span(nodes).subspan(at, std::min(kNodesPerBatch, nodes.size() - at)));
  }
}

Task<> Surveyor::SurveyBatch(std::span<const NodeId> nodes) {
  // Taken before the nodes are asked, so that all of it was stored by the time they answer.
  std::map<NodeId, std::vector<Expected>> expected;
  for (const NodeId node : nodes) {
    expected[node] = {};
  }
  const auto expect = [&expected](const Extent& extent) {
    for (const Holder& holder : extent.holders) {
      const auto found = expected.find(holder.node);
      if (found != expected.end()) found->second.push_back({extent.id, holder, extent.length});
    }
  };
  std::ranges::for_each(catalog_.open(), expect);
  co_await VisitSealed(catalog_, expect);

  Gather<CopyList> lists;
  for (size_t i = 0; i < nodes.size(); ++i) {
    lists.Add(i, listings_.List(nodes[i], catalog_.ids().log()));
  }
  while (auto list = co_await lists.Next()) {
    const NodeId node = nodes[list->tag];
    if (list->result.ok()) {
      if (co_await catalog_.Vet(node, *list->result)) Compare(node, expected[node], *list->result);
    } else if (list->result.Is(Fault::kIo)) {
      cluster_.NoteFailure(node);
      ledger_.NoteDiskFailure(node);
    } else if (!list->result.Is(Fault::kUnavailable) && !expected[node].empty()) {
      // That may be overload, so it starts no rebuild.
      ledger_.NoteSilence(node);
    }
  }
}

void Surveyor::Compare(NodeId node, std::span<const Expected> expected, const CopyList& list) {
  std::vector<bool> wanted(list.copies.size());
  std::vector<uint64_t> serials;
  for (const auto& [extent, holder, length] : expected) {
    const auto copy = std::ranges::lower_bound(list.copies, holder.copy, {}, &StoredCopy::id);
    const bool listed = copy != list.copies.end() && copy->id == holder.copy;
    if (listed) wanted[copy - list.copies.begin()] = true;
    if ((listed ? copy->length : 0) >= length) {
      ledger_.NotePresent(extent, holder);
    } else {
      ledger_.NoteDamage(extent, holder, Ledger::Harm::kMissing);
    }
    if (holder.copy.epoch == catalog_.ids().epoch() && holder.incarnation != list.incarnation) {
      serials.push_back(holder.copy.serial);
    }
  }
  ledger_.NoteSurvey(node, list.incarnation, std::move(serials));
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (!wanted[i]) collector_.Discard(node, list.copies[i].id);
  }
}

}  // namespace harbor
