#pragma once

// `harbor backup run`. The site's nodes only answer it, so they need no credentials for the store,
// and nothing waits for it.

#include "cli/backup/contents.h"
#include "cli/backup/transfer.h"
#include "cli/operate/site.h"

namespace harbor {

struct BackupOptions {
  std::optional<LogRange> logs;
  // Between rounds. By default 10 s, or more in proportion from 128 logs on.
  std::optional<Duration> every;
  // A log gets a new base once its chain spans this.
  std::optional<Duration> new_base_after;
  uint64_t bytes_per_second = 0;  // 0 is no limit.
  bool is_no_drill = false;       // See DrillGuard.
};

// Stores a base of each log that needs one, and all entries that the site had at the call. Yields
// what the backup then holds. If some logs fail, it stores the others and then throws.
// It may be killed at any time, and may run beside other agents, even for the same logs.
Task<BackupContents> BackUp(Site& site, ObjectStore& store, BackupOptions options,
                            Transfer& progress);

// The same without end. It throws only what it meets before it has read both the site and the
// store. From then on it logs each problem, and tries again.
Task<> KeepBackingUp(Site& site, ObjectStore& store, BackupOptions options, Transfer& progress);

}  // namespace harbor
