#pragma once

#include "core/runtime/shared_rounds.h"
#include "log/commit/log_writer.h"

namespace harbor {

// Proves that no later owner was serving when a read arrived, in rounds shared by all who wait.
class OwnershipProof {
 public:
  OwnershipProof(LogContext& context, Directory& directory, LogWriter& writer);

  // Throws kNotOwner, or kUnavailable if neither the holders nor etcd can tell.
  Task<> Prove() { return rounds_.Join(); }

 private:
  Task<> ProveOnce();
  Task<> Round();
  Task<bool> HearHolders();

  LogContext& context_;
  Directory& directory_;
  LogWriter& writer_;
  SharedRounds rounds_;
};

}  // namespace harbor
