#pragma once

// After a split, a log's tables hold *foreign* rows, whose slots are another log's. These keep them
// out of sight. No log uses them yet: see journal/log-map.md.
//
// Invariant: the rows that OwnRows shows of a state are those that OwnEntries of its log would
// make.

#include <bitset>

#include "core/base/slots.h"
#include "log/state/engine.h"

namespace harbor {

using SlotSet = std::bitset<kSlots>;

// A row that belongs to no key is every log's own. Throws kCorrupt.
bool IsForeign(BytesView row_key, const SlotSet& own);

// The same positions and times, without the effects on other slots.
Run OwnEntries(const Run& run, const SlotSet& own);

// Scans pass foreign rows as they do deleted ones. To get one throws kNotOwner, since its key may
// well exist in the other log.
std::shared_ptr<const Snapshot> OwnRows(std::shared_ptr<const Snapshot> rows,
                                        std::shared_ptr<const SlotSet> own);

}  // namespace harbor
