#include "log/commit/ownership_proof.h"

#include "storage/blocks/messages.h"

namespace harbor {

OwnershipProof::OwnershipProof(LogContext& context, Directory& directory, LogWriter& writer)
    : context_(context),
      directory_(directory),
      writer_(writer),
      rounds_([this] { return ProveOnce(); }) {}

Task<> OwnershipProof::ProveOnce() {
  const Result<> proof = co_await Try(Round());
  if (proof.ok()) co_return;
  if (proof.Is(Fault::kFenced)) {
    context_.Close(proof.error());
    throw Error(Fault::kNotOwner, proof.error().what());
  }
  Fail(Fault::kUnavailable, "cannot prove that this node still owns the log: {}",
       proof.error().what());
}

Task<> OwnershipProof::Round() {
  // Before a successor serves, it leaves less than a quorum of the open extent unfenced.
  const Extent* open = writer_.open();
  if (open != nullptr &&
      co_await HoldersVouch(context_.cluster, *open, context_.options.slow_holder)) {
    co_return;
  }
  // The holders come first, so that etcd has any mark that they had made by then.
  const bool is_alone = !co_await HearHolders();
  co_await context_.claim.Confirm();
  if (is_alone) Fail(Fault::kUnavailable, "no other holder answers, and etcd may be from a backup");
}

// A restored etcd may have forgotten an heir, of which any holder may know. Yields false if no
// other node answers, and the silent holders are more than a stripe may lose. Throws kFenced.
Task<bool> OwnershipProof::HearHolders() {
  const Extent extent = writer_.open() != nullptr ? *writer_.open() : directory_.extents().back();
  Cluster& cluster = context_.cluster;
  Gather<Empty> answers;
  for (const Holder& holder : extent.holders) {
    const Member* member = cluster.view().Find(holder.node);
    if (member == nullptr || !member->Alive()) continue;
    // One that has restarted has forgotten its fence, but checked etcd before it joined.
    const VouchForOwner request{context_.claim.log(), context_.claim.epoch(), member->incarnation};
    answers.Add(Raw(holder.node), cluster.Call(holder.node, request, {Priority::kCommit}));
  }
  const size_t own = std::ranges::count(extent.holders, cluster.self(), &Holder::node);
  bool enough = extent.holders.size() - own <= cluster.settings().code.m;
  const Instant late = Now() + context_.options.slow_holder;
  while (auto answer = co_await answers.Next(enough ? late : kNever)) {
    if (answer->result.Is(Fault::kFenced)) *answer->result;
    if (answer->tag == Raw(cluster.self())) continue;
    enough |= answer->result.ok() || answer->result.Is(Fault::kIo);
  }
  co_return enough;
}

}  // namespace harbor
