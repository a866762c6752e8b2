#pragma once

#include <set>

#include "core/runtime/shared_rounds.h"
#include "log/commit/log_writer.h"

namespace harbor {

// Proves that no later owner was serving when a read arrived, in rounds shared by all who wait.
//
// A quorum of holders proves it. So does etcd, unless it has been restored and has forgotten an
// heir. Its word therefore counts only if most of its members have run on since the last proof, or
// if the nodes that were not heard are too few to have committed anything. See vouching.pml.
class OwnershipProof {
 public:
  OwnershipProof(LogContext& context, Directory& directory, LogWriter* writer);

  // Throws kNotOwner, or kUnavailable if neither the holders nor etcd can tell.
  Task<> Prove() { return rounds_.Join(); }

 private:
  Task<> ProveOnce();
  Task<> Round();
  Task<std::set<NodeId>> HearHolders(Instant late);
  Task<bool> HearOthers(std::set<NodeId> unheard);
  Task<> ProveAfterEtcdRestarts();

  LogContext& context_;
  Directory& directory_;
  LogWriter* const writer_;      // Null if the log is read-only.
  EtcdRuns::Runs proved_under_;  // All began before the claim or a proof that succeeded.
  SharedRounds rounds_;
  Scope scope_;
};

}  // namespace harbor
