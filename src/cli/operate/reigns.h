#pragma once

#include "cli/operate/site.h"

namespace harbor {

// The latest reign that these logs, or their cluster, know of in the history of the first that has
// entries.
Reign LatestReign(std::span<const LogDescription> logs);

// The reign that a promotion of these logs would begin now.
Reign NextReign(std::span<const LogDescription> logs);

// For the step that begins NextReign(logs). `own` is a log of the crowned cluster as it was then.
void NoteStartOfReign(Settings& crowned, std::span<const LogDescription> logs,
                      const LogDescription& own);

}  // namespace harbor
