#include "partition/ownership_proof.h"

#include <algorithm>

namespace harbor {

OwnershipProof::OwnershipProof(Tenure& tenure, LogWriter& writer)
    : tenure_(tenure), writer_(writer), rounds_([this] { return ProveOnce(); }) {}

Task<> OwnershipProof::ProveOnce() {
  const Result<> proof = co_await Try(Round());
  if (proof.ok()) co_return;
  if (proof.Is(Fault::kFenced)) {
    tenure_.Close(proof.error());
    throw Error(Fault::kNotOwner, proof.error().what());
  }
  Fail(Fault::kUnavailable, "cannot prove that this node still owns the log: {}",
       proof.error().what());
}

Task<> OwnershipProof::Round() {
  // A successor fences at least one holder of the open extent before it serves.
  const Extent* open = writer_.open();
  const auto alive = [this](const Holder& holder) {
    const Member* member = tenure_.cluster.view().Find(holder.node);
    return member != nullptr && member->Alive();
  };
  if (open != nullptr && std::ranges::all_of(open->holders, alive) &&
      co_await HoldersVouch(tenure_.cluster, *open, tenure_.options.slow_holder)) {
    co_return;
  }
  co_await tenure_.claim.Confirm();
}

}  // namespace harbor
