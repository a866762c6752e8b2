#include "log/commit/ownership_proof.h"

#include "storage/blocks/messages.h"

namespace harbor {
namespace {

constexpr Duration kRetryPause = 10s;

}  // namespace

OwnershipProof::OwnershipProof(LogContext& context, Directory& directory, LogWriter* writer)
    : context_(context),
      directory_(directory),
      writer_(writer),
      proved_under_(context.claim.etcd_runs()),
      rounds_([this] { return ProveOnce(); }) {
  scope_.Spawn(ProveAfterEtcdRestarts());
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
  const Result<> proof = co_await Try(Round());
  if (proof.ok()) {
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
  // Before a successor serves, it leaves less than a quorum of the open extent unfenced.
  // It need not if the log rests, since its ends are then in etcd.
  if (writer_ != nullptr && !directory_.rests() &&
      co_await HoldersVouch(context_.cluster, writer_->open(), context_.options.slow_holder)) {
    co_return;
  }
  // The holders come first, so that etcd has any mark that they had made by then.
  std::set<NodeId> unheard = co_await HearHolders();
  const bool rules_out_an_heir = unheard.size() < context_.cluster.settings().code.width();
  co_await context_.claim.Confirm();
  // The runs come last, so that they show a restore from before etcd's answer.
  if (rules_out_an_heir || co_await context_.cluster.etcd_runs().MostAreStill(proved_under_)) {
    co_return;
  }
  if (co_await HearOthers(std::move(unheard))) co_return;
  Fail(Fault::kUnavailable, "too few nodes answer, and etcd has restarted, perhaps from a backup");
}

// Any holder may know of an heir. Yields the nodes that have not denied one. Throws kFenced.
Task<std::set<NodeId>> OwnershipProof::HearHolders() {
  const Extent extent = writer_ != nullptr ? writer_->open() : directory_.extents().back();
  Cluster& cluster = context_.cluster;
  Gather<Empty> answers;
  for (const Holder& holder : extent.holders) {
    const Member* member = cluster.view().Find(holder.node);
    if (member == nullptr || !member->Alive()) continue;
    // One that has restarted has forgotten its fence, but checked etcd before it joined.
    const VouchForOwner request{context_.claim.log(), context_.claim.epoch(), member->incarnation};
    answers.Add(Raw(holder.node), cluster.Call(holder.node, request, {Priority::kCommit}));
  }
  std::set<NodeId> unheard;
  for (const auto& [id, member] : cluster.view().members) {
    if (id != cluster.self() && member.duty != Duty::kEvicted) unheard.insert(unheard.end(), id);
  }
  const size_t width = cluster.settings().code.width();
  const Instant late = Now() + context_.options.slow_holder;
  // A late holder is awaited only while it can decide the matter.
  const auto is_awaited = [&] {
    return unheard.size() >= width && unheard.size() < width + answers.pending();
  };
  while (auto answer = co_await answers.Next(is_awaited() ? kNever : late)) {
    if (answer->result.Is(Fault::kFenced)) *answer->result;
    if (answer->result.ok() || answer->result.Is(Fault::kIo)) {
      unheard.erase(static_cast<NodeId>(answer->tag));
    }
  }
  co_return unheard;
}

// No heir fences the other nodes, so they are asked for its blocks. This comes after etcd's answer,
// since an heir that etcd has forgotten can no longer move its directory from node to node. Yields
// whether those that may have such blocks are fewer than a stripe needs.
Task<bool> OwnershipProof::HearOthers(std::set<NodeId> unheard) {
  Cluster& cluster = context_.cluster;
  const size_t width = cluster.settings().code.width();
  size_t possible = unheard.size();
  const auto is_down = [&](NodeId node) {
    const Member* member = cluster.view().Find(node);
    return member == nullptr || !member->Alive();
  };
  if (std::erase_if(unheard, is_down) >= width) co_return false;
  Gather<CopyList> lists;
  for (const NodeId node : unheard) {
    lists.Add(0, cluster.Call(node, ListCopies{context_.claim.log()}));
  }
  const auto is_later = [&](const StoredCopy& copy) {
    return copy.id.epoch > context_.claim.epoch();
  };
  while (possible >= width && possible < width + lists.pending()) {
    auto list = co_await lists.Next();
    if (list->result.ok() && std::ranges::none_of(list->result->copies, is_later)) --possible;
  }
  co_return possible < width;
}

}  // namespace harbor
