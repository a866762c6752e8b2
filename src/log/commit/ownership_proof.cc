#include "log/commit/ownership_proof.h"

#include "cluster/members/placement/domains.h"
#include "storage/blocks/messages.h"

namespace harbor {
namespace {

constexpr Duration kRetryPause = 10s;
constexpr Duration kLongestSteadyGap = 20ms;
constexpr Duration kLongestCountedTime = 100ms;
constexpr Duration kLongestPatience = 120ms;
constexpr Duration kSlowRound = 3ms;

}  // namespace

OwnershipProof::OwnershipProof(LogContext& context, Directory& directory, LogWriter* writer)
    : context_(context),
      directory_(directory),
      writer_(writer),
      proved_under_(context.claim.etcd_runs()),
      commit_gap_(2 * kLongestSteadyGap),
      rounds_([this] { return ProveOnce(); }) {
  scope_.Spawn(ProveAfterEtcdRestarts());
}

Task<> OwnershipProof::ProveAfter(uint64_t moment, Instant ask_at) {
  while (!IsProvedAfter(moment) && Now() < ask_at) {
    co_await proved_.Wait(ask_at);
  }
  if (!IsProvedAfter(moment)) co_await Prove();
  HARBOR_CHECK(IsProvedAfter(moment));
}

// A commit that is under way must end, and then the next. One more is allowed for their spread.
Instant OwnershipProof::EndOfPatience() const {
  const Instant now = Now();
  const Duration patience = std::min(kLongestSteadyGap + 3 * whole_commit_time_, kLongestPatience);
  if (now < last_commit_ended_ + patience) return now + patience;
  return now < patient_reads_until_ ? now + kLongestSteadyGap : now;
}

bool OwnershipProof::RoundsAreSlow() const { return round_time_ >= kSlowRound; }

bool OwnershipProof::RoundsAreDear() const {
  const bool is_committing = Now() < last_commit_ended_ + kLongestSteadyGap + whole_commit_time_;
  return writer_ != nullptr && is_committing && RoundsAreSlow() &&
         round_time_ * std::ssize(writer_->open().holders) >= 2 * whole_commit_time_;
}

void OwnershipProof::NoteProof(uint64_t began) {
  proved_at_ = std::max(proved_at_, began);
  proved_.Notify();
}

void OwnershipProof::NoteCommit(uint64_t began, Duration took) {
  NoteProof(began);
  const Duration gap = Now() - took - std::exchange(last_commit_began_, Now() - took);
  commit_gap_ += (std::min(gap, 2 * kLongestSteadyGap) - commit_gap_) / 8;
  commit_time_ += (std::min(took, kLongestSteadyGap) - commit_time_) / 8;
  whole_commit_time_ += (std::min(took, kLongestCountedTime) - whole_commit_time_) / 8;
  last_commit_ended_ = Now();
  // So that a round is timed again now and then.
  round_time_ -= round_time_ / 128;
}

bool OwnershipProof::ExpectsCommitBy(Instant time) const {
  const Instant ends = last_commit_began_ + commit_gap_ + commit_time_;
  // Commits may overlap, and one that has begun already proves nothing.
  if (Now() + commit_time_ > time) return false;
  return commit_gap_ < kLongestSteadyGap && ends <= time && Now() < ends + commit_gap_;
}

// While the holders can still vouch, so that etcd's word counts again by the time they cannot.
Task<> OwnershipProof::ProveAfterEtcdRestarts() {
  EtcdRuns& runs = context_.cluster.etcd_runs();
  while (!context_.closed()) {
    if (proved_under_ == runs.known()) {
      co_await runs.changed().Wait();
    } else if (!(co_await Try(Prove())).ok()) {
      co_await Sleep(kRetryPause);
    }
  }
}

Task<> OwnershipProof::ProveOnce() {
  EtcdRuns::Runs runs = context_.cluster.etcd_runs().known();
  const uint64_t began = NextMoment();
  const Instant began_at = Now();
  const Result<> proof = co_await Try(Round());
  round_time_ += (std::min(Now() - began_at, kLongestCountedTime) - round_time_) / 8;
  if (proof.ok()) {
    NoteProof(began);
    proved_under_ = std::move(runs);
    co_return;
  }
  if (proof.Is(Fault::kFenced)) {
    context_.Close(proof.error());
    throw Error(Fault::kNotOwner, proof.error().what());
  }
  Fail(Fault::kUnavailable, "cannot prove that this node still owns the log: {}",
       proof.error().what());
}

Task<> OwnershipProof::Round() {
  const Duration patience = context_.options.slow_holder;
  const Instant late = Now() + patience;
  // Before a successor serves, it leaves less than a quorum of the open extent unfenced.
  // It need not if the log rests, since its ends are then in etcd.
  if (writer_ != nullptr && !directory_.rests() &&
      co_await HoldersVouch(context_.cluster, writer_->open(), patience)) {
    co_return;
  }
  // The holders come first, so that etcd has any mark that they had made by then.
  // Later reads queue behind this round, so it waits for a silent holder only once.
  std::set<NodeId> unheard = co_await HearHolders(std::max(late, Now() + patience / 10));
  const bool rules_out_an_heir = !MayHoldAStripe(context_.cluster.view(), unheard);
  co_await context_.claim.Confirm();
  // The runs come last, so that they show a restore from before etcd's answer.
  if (rules_out_an_heir || co_await context_.cluster.etcd_runs().MostAreStill(proved_under_)) {
    co_return;
  }
  if (co_await HearOthers(std::move(unheard))) co_return;
  Fail(Fault::kUnavailable, "too few nodes answer, and etcd has restarted, perhaps from a backup");
}

// Any holder may know of an heir. Yields the nodes that have not denied one. Throws kFenced.
Task<std::set<NodeId>> OwnershipProof::HearHolders(Instant late) {
  const Extent extent = writer_ != nullptr ? writer_->open() : directory_.extents().back();
  Cluster& cluster = context_.cluster;
  std::set<NodeId> unheard;
  for (const auto& [id, member] : cluster.view().members) {
    if (id != cluster.self() && member.duty != Duty::kEvicted) unheard.insert(unheard.end(), id);
  }
  Gather<Empty> answers;
  for (const Holder& holder : extent.holders) {
    const Member* member = cluster.view().Find(holder.node);
    if (member == nullptr || !member->Alive()) continue;
    // One that has restarted has forgotten its fence, but checked etcd before it joined.
    const VouchForOwner request{context_.claim.log(), context_.claim.epoch(), member->incarnation};
    answers.Add(Raw(holder.node), cluster.Call(holder.node, request, {Priority::kCommit}));
  }
  while (auto answer = co_await answers.Next(late)) {
    if (answer->result.Is(Fault::kFenced)) *answer->result;
    const auto node = static_cast<NodeId>(answer->tag);
    if (answer->result.ok() || answer->result.Is(Fault::kIo)) unheard.erase(node);
  }
  co_return unheard;
}

// No heir fences the other nodes, so they are asked for its blocks. This comes after etcd's answer,
// since an heir that etcd has forgotten can no longer move its directory from node to node. Yields
// whether those that may have such blocks are too few for a stripe.
Task<bool> OwnershipProof::HearOthers(std::set<NodeId> unheard) {
  Cluster& cluster = context_.cluster;
  const View& view = cluster.view();
  std::set<NodeId> suspect = unheard;  // Whatever answers are still to come.
  std::erase_if(suspect, [&view](NodeId node) {
    const Member* member = view.Find(node);
    return member != nullptr && member->Alive();
  });
  if (MayHoldAStripe(view, suspect)) co_return false;
  Gather<CopyList> lists;
  for (const NodeId node : unheard) {
    if (suspect.contains(node)) continue;
    lists.Add(Raw(node), cluster.Call(node, ListCopies{context_.claim.log()}));
  }
  const auto is_later = [&](const StoredCopy& copy) {
    return copy.id.epoch > context_.claim.epoch();
  };
  while (MayHoldAStripe(view, unheard)) {
    auto list = co_await lists.Next();
    if (!list) co_return false;
    const auto node = static_cast<NodeId>(list->tag);
    if (list->result.ok() && std::ranges::none_of(list->result->copies, is_later)) {
      unheard.erase(node);
    } else {
      suspect.insert(node);
      if (MayHoldAStripe(view, suspect)) co_return false;
    }
  }
  co_return true;
}

}  // namespace harbor
