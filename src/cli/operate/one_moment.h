#pragma once

// Finds the latest moment through which a copy has every log.

#include "cli/operate/site.h"

namespace harbor {

struct Moment {
  WallMs steady_ms = 0;  // In the time of the primary that wrote then.
  WallMs date_ms = 0;
  std::vector<Position> kept;  // For each log, the last entry before it.
  HARBOR_FIELDS(steady_ms, date_ms, kept);
};

// `logs` are all of the site's. `chosen_ms`, unless 0, is the steady time that an interrupted run
// found. Throws kNotFound if a log is trimmed past the moment, and kRefused if nothing tells two
// boots apart.
Task<Moment> FindOneMoment(Site& site, const std::vector<LogDescription>& logs, WallMs chosen_ms);

}  // namespace harbor
