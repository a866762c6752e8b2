#pragma once

#include "cli/operate/site.h"

namespace harbor {

// Makes `to` the primary and `from` its standby, losing nothing. Yields how long neither took
// writes. If `to` does not catch up, `from` takes writes again. Safe to run again after a crash at
// any step.
Task<Duration> Switchover(Site& from, Site& to);

}  // namespace harbor
