#pragma once

#include "cli/operate/site.h"

namespace harbor {

// For the standby to take the last writes.
constexpr Duration kLongestPause = 5s;

// Makes `to` the primary and `from` its standby, losing nothing. Yields how long neither took
// writes. After a failure `from` takes writes again, unless `to` may have been promoted. Safe to
// run again after a crash at any step, and beside any other command.
Task<Duration> Switchover(Site& from, Site& to);

}  // namespace harbor
