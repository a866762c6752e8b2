#include "log/owner/ownership_proof.h"

namespace harbor {

OwnershipProof::OwnershipProof(LogContext& context, LogWriter& writer)
    : context_(context), writer_(writer), rounds_([this] { return ProveOnce(); }) {}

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
  co_await context_.claim.Confirm();
}

}  // namespace harbor
