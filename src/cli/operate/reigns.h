#pragma once

#include "cli/operate/site.h"

namespace harbor {

// The latest reign that these logs, or their cluster, know of in the history of the first that has
// entries.
Reign LatestReign(std::span<const LogDescription> logs);

// The reign that a promotion of these logs would begin now.
Reign NextReign(std::span<const LogDescription> logs);

// Makes a cluster the primary, in `reign` or past any that it has heard of since. Does nothing to
// one that is the primary already.
void BeginReign(Settings& settings, Reign reign);

// Raises a new reign above one that is known, whatever the clocks said then or say now.
Reign Outranking(const Reign& known, Reign reign);

}  // namespace harbor
