#pragma once

#include "partition/log_writer.h"

namespace harbor {

// Proves that no later owner was serving when a read arrived, in rounds shared by all who wait.
class OwnershipProof {
 public:
  OwnershipProof(Tenure& tenure, LogWriter& writer);

  // Throws kNotOwner, or kUnavailable if neither the holders nor etcd can tell.
  Task<> Prove();

 private:
  Task<> Run();
  Task<> Round();

  Tenure& tenure_;
  LogWriter& writer_;
  std::vector<Future<>> waiting_;
  Signal asked_;
  Scope scope_;
};

}  // namespace harbor
