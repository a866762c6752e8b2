#pragma once

// Steady times compare only within one reign, and between two boots. This finds the latest such
// stretch in which every log of a copy has entries.

#include "node/messages/log_messages.h"

namespace harbor {

struct CommonStretch {
  WallMs steady_ms = 0;  // Before this time in it, no log lacks an entry.
  WallMs date_ms = 0;
  std::vector<LogSpan> spans;  // Each log's entries in it.
};

using ReadEntries = std::function<Task<EntryPage>(ReadLogEntries)>;

// `logs` are all of the site's. Throws kNotFound if a log is trimmed past the stretch, and kRefused
// if nothing tells two boots apart.
Task<CommonStretch> FindCommonStretch(const std::vector<LogDescription>& logs, ReadEntries read);

// The latest time, up to the stretch's own, at which a cut surely keeps no write that came after
// one that it drops. Throws kRefused if the logs are trimmed past it.
//
// Invariant: in every log, the last entry that is kept and the first that is dropped have one
// ruler, the same for all. The dropped one was shown only once that ruler had reached the cut, and
// the kept one took its time before then. See journal/clock-spread.md.
Task<WallMs> LatestCutByOneRuler(const std::vector<LogDescription>& logs,
                                 const CommonStretch& common, ReadEntries read);

}  // namespace harbor
