#pragma once

// Tells a log whose entries the operator has given up from one that is still to be seeded.

#include "cli/operate/site.h"

namespace harbor {

// To be called before the loss is accepted. It lapses when the cluster next becomes a standby.
Task<> NoteGivenUp(Site& site, LogId log, AcceptedLoss loss);
// While the cluster is `going_back`, that may be what emptied the log. Then it must have been given
// up whole since the cluster was deposed.
Task<bool> WasGivenUp(Site& site, LogId log, bool going_back);

}  // namespace harbor
