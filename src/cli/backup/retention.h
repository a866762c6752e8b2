#pragma once

#include "cli/backup/restore_point.h"

namespace harbor {

// The horizons that drop all chains that no time needs, from `keep` before the point `latest` on.
// They are at least the present ones.
//
// Invariant: a time goes only if it is that old both by its date and by its log's own time, which
// never gains on true time. So no wall clock can shorten what is kept.
Task<Horizons> PlanHorizons(ObjectStore& store, const BackupContents& contents,
                            const FoundPoint& latest, Duration keep, Transfer& progress);

}  // namespace harbor
