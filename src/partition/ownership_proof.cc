#include "partition/ownership_proof.h"

#include <algorithm>

namespace harbor {

OwnershipProof::OwnershipProof(Tenure& tenure, LogWriter& writer)
    : tenure_(tenure), writer_(writer) {
  scope_.Spawn(Run());
}

Task<> OwnershipProof::Prove() {
  const Future<> proof = waiting_.emplace_back();
  asked_.Notify();
  co_await proof.Get();
}

Task<> OwnershipProof::Run() {
  while (true) {
    while (waiting_.empty()) {
      co_await asked_.Wait();
    }
    // Only those who were waiting before the round began may share it.
    const std::vector<Future<>> sharing = std::exchange(waiting_, {});
    Result<> proof = co_await Try(Round());
    if (proof.Is(Fault::kFenced)) {
      tenure_.Close(proof.error());
      proof = Error(Fault::kNotOwner, proof.error().what());
    } else if (!proof.ok()) {
      proof = Error(
          Fault::kUnavailable,
          fmt::format("cannot prove that this node still owns the log: {}", proof.error().what()));
    }
    for (const Future<>& future : sharing) {
      future.Set(proof);
    }
  }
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
