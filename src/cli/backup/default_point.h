#pragma once

// What a restore gives if no time is named.
//
// Invariant, which testkit/model/backup.pml checks: it has all that any successful run covered,
// except writes that a promotion gave up. A run succeeds either at a moment or where all logs had
// stopped. So this is the latest moment, unless that lacks something of such a stop.

#include "cli/backup/latest_moment.h"

namespace harbor {

struct DefaultPoint {
  std::vector<Trail> trails;  // By log.
  std::vector<LogCut> cuts;   // Likewise. With none, it is the trails' ends.
};

// Every log must have a whole chain. Throws kNotFound if there is no such point.
Task<DefaultPoint> FindDefaultPoint(ObjectStore& store, const BackupContents& contents,
                                    Transfer& progress);

}  // namespace harbor
