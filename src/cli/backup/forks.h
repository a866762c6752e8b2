#pragma once

// A primary that accepts a loss forks within its reign. Chains that began before kSafeguards store
// only dates, and clocks may be set back across the loss. Their trails tell when they were written.
//
// Invariant: no date decides which of two forks was given up.

#include "cli/backup/trail.h"

namespace harbor {

// Gives a dating to the chains of each log that has forks. Every log must have a whole chain.
// Throws kCorrupt if a fork that may be the later one is damaged.
Task<BackupContents> WithForksOrdered(ObjectStore& store, BackupContents contents,
                                      Transfer& progress);

}  // namespace harbor
