#pragma once

// Steady times compare only within one reign, and between two boots. This finds the latest such
// stretch in which every log of a copy has entries.

#include "node/log_messages.h"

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

}  // namespace harbor
