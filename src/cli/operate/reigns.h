#pragma once

#include "cli/operate/site.h"

namespace harbor {

// The latest reign that these logs, or their cluster, know of in the history of the first that has
// entries.
Reign LatestReign(std::span<const LogDescription> logs);

// The reign that a promotion of these logs would begin now.
Reign NextReign(std::span<const LogDescription> logs);

// For the step that begins the reign after `latest`. `own` is a log of that cluster, as it was when
// the reign was stamped.
void NoteStartOfReign(Settings& crowned, const Reign& latest, const LogDescription& own);

}  // namespace harbor
