#include "storage/repair/rebuilder.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "cluster/members/placement/placement.h"
#include "storage/repair/trial_read.h"

namespace harbor {
namespace {

// A lost request costs the first timeout. Later tries wait longer, in case the work is just slow.
constexpr Duration kFirstTimeout = 20s;
constexpr Duration kLongestTimeout = 1min;
constexpr Duration kTargetCheckInterval = 500ms;
constexpr Duration kComplaintInterval = 1min;
constexpr uint64_t kMaxRefillBytes = 1 * kGiB;  // In the whole cluster, judged by this log.
// A commit costs k+m syncs, so a finished rebuild waits this long to share one with others.
constexpr Duration kGatherTime = 200ms;
constexpr size_t kMaxUncommitted = 128;
constexpr size_t kTargetDraws = 6;

// The bytes that a rebuild reads from each block, if all goes well.
std::vector<uint64_t> ReadsOf(const RebuildCopies& request) {
  const Extent& extent = request.extent;
  const Coder coder(extent.code, extent.layout);
  const auto recipe = extent.extras() > 0
                          ? nullptr
                          : coder.Plan(~BlockSet(request.lost), coder.PartsOf(request.Wanted()));
  std::vector<uint64_t> reads(extent.code.width());
  if (!recipe) {
    std::fill_n(reads.begin(), extent.code.k, extent.length);
    return reads;
  }
  for (const Part part : recipe->inputs()) {
    reads[part.block] += extent.length / coder.parts();
  }
  return reads;
}

// A stripe bears the loss of m nodes only while each has one block of it, and a copy that shared
// its id with the one it replaces would be deleted with it.
void CheckReplacement(const Extent& extent, const NewCopy& copy) {
  HARBOR_CHECK(copy.index < extent.holders.size());
  for (size_t index = 0; index < extent.holders.size(); ++index) {
    HARBOR_CHECK(extent.holders[index].copy != copy.holder.copy);
    HARBOR_CHECK(index == copy.index || extent.holders[index].node != copy.holder.node);
  }
}

}  // namespace

Rebuilder::Rebuilder(Cluster& cluster, Catalog& catalog, Ledger& ledger, Collector& collector,
                     Pacer& pacer)
    : cluster_(cluster), catalog_(catalog), ledger_(ledger), collector_(collector), pacer_(pacer) {
  scope_.Spawn(Dispatch());
}

Task<> Rebuilder::Dispatch() {
  while (true) {
    const std::optional<size_t> worst = ledger_.Worst();
    if (!worst || scope_.size() > kMaxUncommitted) {
      co_await ledger_.changed().Wait();
      continue;
    }
    if (!catalog_.writable()) {
      co_await Sleep(1s);
      continue;
    }
    Counted slot = co_await pacer_.Admit(*worst);
    std::optional<Ledger::Job> job = ledger_.StartJob();
    if (!job) continue;
    const size_t lost = job->lost.count();
    Plan plan = Place(std::move(*job));
    if (plan.drafts.empty()) {
      scope_.Spawn(EndFailedJob(plan.request.extent.id));
      co_await Sleep(1ms);
      continue;
    }
    const std::vector<uint64_t> reads = ReadsOf(plan.request);
    plan.request.bytes_per_second = pacer_.Charge(lost, std::reduce(reads.begin(), reads.end()));
    plan.worker = ChooseWorker(plan, reads);
    scope_.Spawn(Run(std::move(plan), std::move(slot)));
  }
}

// Rebuilding in place keeps groups whole and disks level, but one node does all the writing.
bool Rebuilder::MayRefill(NodeId node, std::span<const NodeId> others) const {
  const Member* member = cluster_.view().Find(node);
  return cluster_.Healthy(node) && member->TakesWork() && !member->Full() && !member->slow &&
         !ledger_.DiskFails(node) && DomainHasRoom(cluster_.view(), others, node) &&
         ledger_.bytes_to_rebuild() * cluster_.view().log_count() <= kMaxRefillBytes;
}

// Of a few draws, the node that has waited longest. With one draw some workers get half as much
// again as the mean, and the rebuild waits for them.
NodeId Rebuilder::ChooseTarget(std::span<const NodeId> others) {
  std::array<NodeId, kTargetDraws> drawn;
  std::ranges::generate(drawn, [&] { return PlaceReplacement(cluster_, others, Random()); });
  const NodeId chosen = std::ranges::min(drawn, {}, [&](NodeId node) { return last_turn_[node]; });
  last_turn_[chosen] = ++turns_;
  return chosen;
}

// A block's present node is always a candidate, so repair needs no spare node.
Rebuilder::Plan Rebuilder::Place(Ledger::Job job) {
  Plan plan{{std::move(job.extent), job.lost.to_ullong()}};
  const Extent& extent = plan.request.extent;
  std::set<NodeId> taken;
  for (size_t index = 0; index < extent.holders.size(); ++index) {
    // The failure domains may have room for only k+m.
    if (job.given_up[index]) continue;
    const NodeId node = extent.holders[index].node;
    // The directory may be later than the view, which alone says where that holder stands.
    if (!job.due[index] && cluster_.view().Find(node) == nullptr) return plan;
    taken.insert(node);
  }
  for (uint32_t index = 0; index < extent.holders.size(); ++index) {
    if (!job.due[index]) continue;
    // The old holders of the other new copies count too, since any of the commits may not happen.
    const NodeId present = extent.holders[index].node;
    std::vector<NodeId> others(taken.begin(), taken.end());
    std::erase(others, present);
    try {
      const bool refill = !job.retry && MayRefill(present, others);
      const NodeId chosen = job.move_to ? *job.move_to : refill ? present : ChooseTarget(others);
      const Member& target = *cluster_.view().Find(chosen);
      if (!target.TakesWork() || ledger_.DiskFails(chosen)) continue;
      // The other holders may have changed since the move was proposed.
      if (job.move_to && !MachineHasRoom(cluster_.view(), others, chosen)) continue;
      if (target.Full()) Fail(Fault::kNoSpace, "only the reserve is left on the disks");
      // A node whose copy was given up gets that one back, and this one is given up instead.
      const auto own = std::ranges::find(extent.holders, chosen, &Holder::node);
      const uint32_t place = own == extent.holders.end() ? index : own - extent.holders.begin();
      // A request names its copies in order, so this one waits for the next.
      if (!plan.request.copies.empty() && place < plan.request.copies.back().index) continue;
      plan.drafts.push_back(catalog_.ids().Next(extent.id.kind));
      plan.request.copies.push_back(
          {place, {target.id(), *plan.drafts.back(), target.incarnation}});
      plan.refills = plan.refills || (refill && !job.move_to);
      taken.insert(target.id());
    } catch (const Error& error) {
      Complain(error);
    }
  }
  return plan;
}

// A node that is refilled would have to take in all the reads for all its copies. So a helper
// decodes instead: one with the most to give, which then need not send it.
NodeId Rebuilder::ChooseWorker(const Plan& plan, std::span<const uint64_t> reads) const {
  const RebuildCopies& request = plan.request;
  std::vector<NodeId> helpers;
  const uint64_t most = std::ranges::max(reads);
  const bool decodes = std::reduce(reads.begin(), reads.end()) > 2 * request.extent.length;
  for (size_t index = 0; plan.refills && decodes && index < reads.size(); ++index) {
    const NodeId node = request.extent.holders[index].node;
    if (reads[index] == most && cluster_.Healthy(node)) helpers.push_back(node);
  }
  return helpers.empty() ? request.copies[0].holder.node : helpers[Random() % helpers.size()];
}

Task<> Rebuilder::Run(Plan plan, Counted slot) {
  const CopyId extent = plan.request.extent.id;
  Result<> result = co_await Try(Rebuild(plan, std::move(slot)));
  if (result.ok() && building_ > 0) co_await commit_now_.WaitFor(kGatherTime);
  commit_now_.Notify();
  if (result.ok()) {
    Gather<> commits;
    for (size_t i = 0; i < plan.drafts.size(); ++i) {
      const NewCopy& copy = plan.request.copies[i];
      if (const auto present = catalog_.sealed().Find(extent)) CheckReplacement(*present, copy);
      collector_.NoteRebuilt(copy.holder.copy, extent);
      commits.Add(i, catalog_.Replace(extent, copy.index, copy.holder, plan.drafts[i]));
    }
    while (auto committed = co_await commits.Next()) {
      if (!committed->result.ok()) result = committed->result;
    }
  } else {
    for (const NewCopy& copy : plan.request.copies) {
      collector_.Discard(copy.holder.node, copy.holder.copy);
    }
  }
  if (!result.ok() && catalog_.sealed().contains(extent)) Complain(result.error());
  if (!result.ok()) co_return co_await EndFailedJob(extent);
  ledger_.EndJob(extent, true);
}

// The rebuild may only have lacked a place for its copies.
Task<> Rebuilder::EndFailedJob(CopyId id) {
  const std::optional<Extent> extent = catalog_.sealed().Find(id);
  if (extent && ledger_.LostBlocks(id) > cluster_.settings().code.m) {
    const Mutex::Guard turn = co_await trying_.Lock();
    ledger_.NoteTrialRead(id, co_await ReadsWhole(cluster_, *extent));
  }
  ledger_.EndJob(id, false);
}

// Returns once every new copy is whole and synced.
Task<> Rebuilder::Rebuild(const Plan& plan, Counted slot) {
  const Counted held = std::move(slot);
  const Counted building(building_, ledger_.changed());
  const RebuildCopies& request = plan.request;
  const Incarnation incarnation = cluster_.view().Find(plan.worker)->incarnation;
  Gather<RebuildReply> call;
  const auto tries = static_cast<int64_t>(ledger_.FailedRebuilds(request.extent.id)) + 1;
  const CallOptions options{Priority::kFlush, std::min(tries * kFirstTimeout, kLongestTimeout)};
  call.Add(0, cluster_.Call(plan.worker, request, options));
  while (true) {
    if (auto answer = co_await call.Next(Now() + kTargetCheckInterval)) {
      const RebuildReply& reply = *answer->result;
      pacer_.NoteWorker(reply.load);
      for (const Holder& holder : reply.damaged) {
        ledger_.NoteDamage(request.extent.id, holder, Ledger::Harm::kCorrupt);
      }
      if (!reply.problem.empty()) throw Error(Fault::kUnavailable, reply.problem);
      co_return;
    }
    RequireUp(plan.worker, incarnation);
    for (const NewCopy& copy : request.copies) {
      RequireUp(copy.holder.node, copy.holder.incarnation);
    }
  }
}

void Rebuilder::RequireUp(NodeId node, Incarnation incarnation) const {
  if (!cluster_.StillRuns(node, incarnation)) {
    Fail(Fault::kUnreachable, "{} went down", cluster_.NameOf(node));
  }
}

void Rebuilder::Complain(const Error& error) {
  if (Now() < quiet_until_) return;
  quiet_until_ = Now() + kComplaintInterval;
  spdlog::warn("log {} cannot rebuild a copy yet: {}", Raw(catalog_.ids().log()), error.what());
}

}  // namespace harbor
