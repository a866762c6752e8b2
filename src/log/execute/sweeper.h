#pragma once

#include "log/execute/executor.h"
#include "log/state/sweep.h"

namespace harbor {

// Has a primary delete the hashes that have expired. Compaction drops expired strings, but it meets
// a hash's fields apart from their header. The hashes are found beside the writes, by their
// deadline rows, and deleted by ordinary entries, which free them on every site.
class Sweeper {
 public:
  Sweeper(LogContext& context, Directory& directory, LogEntries& entries, Applier& applier,
          Executor& executor);

 private:
  Task<> Run();
  // Each yields whether there is more to do at once.
  Task<bool> SweepDue();
  Task<bool> FileOldHashes();

  const Cluster& cluster_;
  Directory& directory_;
  LogEntries& entries_;
  Applier& applier_;
  Executor& executor_;
  bool all_filed_;
  // Only spares walking the deleted rows before it, so the next owner needs none of this.
  Bytes next_row_;
  WallMs next_due_ms_ = 0;
  Position seen_change_ = 0;
  Scope scope_;
};

}  // namespace harbor
