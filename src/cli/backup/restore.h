#pragma once

// `harbor backup restore`.
//
// Invariants, which testkit/model/backup.pml checks:
// 1. The cluster's role names one RestorePoint before any log is loaded, and all agents use that.
// 2. It becomes a primary only once every log has been seen to end at that point.

#include "cli/backup/restore_point.h"

namespace harbor {

struct BackupRestoreOptions {
  PastTime time;  // An age is by this machine's clock.
  bool ends = false;
  std::optional<LogRange> logs;
  bool unfiltered = false;  // The operator knows that no cluster that was read had a filter.
  bool no_loss = false;     // Likewise, that no loss was accepted at that time.
};

struct BackupRestored {
  RestorePoint point;
  size_t logs_left = 0;  // For other agents. With none, the cluster is a primary.
};

// Fills a new standby that has no peer, and makes it the primary of a history of its own. Throws
// kRefused for any other cluster. It may be killed and run again, and may run beside others.
Task<BackupRestored> RestoreBackup(Site& site, ObjectStore& store, BackupRestoreOptions options,
                                   Transfer& progress);

}  // namespace harbor
