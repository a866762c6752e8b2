#pragma once

#include "cli/backup/trail.h"
#include "cli/operate/site.h"

namespace harbor {

// Plays a trail to its log's sink through position `last`, as a source would ship it, so that all
// of the sink's checks apply. It goes on from wherever the sink stands, and waits out takeovers.
//
// `restoring` are the site's settings. Each term is given that cluster as its founder, and an id of
// its own, so no other cluster can take the log for a copy of its history.
Task<> PlayTrail(Site& site, const Settings& restoring, ObjectStore& store, const Trail& trail,
                 Position last, Transfer& progress);

}  // namespace harbor
