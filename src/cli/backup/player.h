#pragma once

#include "cli/backup/restore_point.h"
#include "cli/operate/site.h"

namespace harbor {

// Plays a trail to its log's sink up to the goal, as a source would ship it, so that all
// of the sink's checks apply. It goes on from wherever the sink stands, and waits out takeovers.
//
// `restoring` are the site's settings. Each term is given that cluster as its founder, and an id of
// its own, so no other cluster can take the log for a copy of its history.
Task<> PlayTrail(Site& site, const Settings& restoring, ObjectStore& store, const Trail& trail,
                 const RestorePoint::Log& goal, Transfer& progress);

}  // namespace harbor
