#pragma once

#include "cli/backup/contents.h"
#include "cli/backup/transfer.h"

namespace harbor {

struct Pruning {
  size_t chains = 0;
  size_t objects = 0;
  uint64_t bytes = 0;
  std::vector<DateSpan> restorable;  // Afterwards.
};

// Drops the chains that no time needs, from `keep` before the backup's latest on.
//
// Invariant: a chain goes only once all that stay, of all logs, have been read back whole, and an
// object only once a stored record has dropped every chain that may use it. So no listing that
// leaves something out can delete anything. It may be killed, and may run beside agents and other
// prunes.
Task<Pruning> PruneBackup(ObjectStore& store, Duration keep, bool dry_run, Transfer& progress);

}  // namespace harbor
