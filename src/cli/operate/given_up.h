#pragma once

// Tells a log whose entries the operator has given up from one that is still to be seeded.

#include "cli/operate/site.h"

namespace harbor {

// To be called before the loss is accepted. It lapses when the cluster next becomes a standby.
Task<> NoteGivenUp(Site& site, LogId log);
Task<bool> WasGivenUp(Site& site, LogId log);

}  // namespace harbor
