#pragma once

// Whether a primary can make good what another cluster gives up to follow it. Each check throws.

#include "cli/operate/site.h"

namespace harbor {

// That the owner of each of its logs reaches that log's owner at `sink`, and is trusted there.
Task<> CheckReaches(Site& primary, Site& sink);

// That each of these, its logs, is whole, and has a state that opens.
Task<> CheckServes(Site& primary, const std::vector<LogDescription>& logs);

// That it can read every row of the log, as a seed will.
Task<> CheckReadsEveryRow(Site& primary, LogId log);

// That no filter has kept from it any of the keys that `site` holds.
void CheckHasEveryKey(const Site& primary, std::span<const LogDescription> theirs, const Site& site,
                      std::span<const LogDescription> ours);

// That its log still has the entries after `position`, unless that is 0.
void CheckKeepsEntriesAfter(const LogDescription& log, LogId id, Position position);

}  // namespace harbor
