#pragma once

#include "partition/log_writer.h"
#include "runtime/shared_rounds.h"

namespace harbor {

// Proves that no later owner was serving when a read arrived, in rounds shared by all who wait.
class OwnershipProof {
 public:
  OwnershipProof(Tenure& tenure, LogWriter& writer);

  // Throws kNotOwner, or kUnavailable if neither the holders nor etcd can tell.
  Task<> Prove() { return rounds_.Join(); }

 private:
  Task<> ProveOnce();
  Task<> Round();

  Tenure& tenure_;
  LogWriter& writer_;
  SharedRounds rounds_;
};

}  // namespace harbor
