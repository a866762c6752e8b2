#pragma once

// The last step of an import that has been following its source.
//
// Invariant: the source stays closed only if all of this was shown within the pause, after it had
// been closed. Every reported change is compared. It has just as many keys as the import knows of.
// Its servers are still its primaries, also by the word of those that could replace them. The
// target is the same primary, and has lost nothing.

#include "cli/migrate/session.h"

namespace harbor::migrate {

// Each try takes one of `pauses_left`. Throws unless it succeeds, having reopened the source.
void CutOver(Session& session, Duration pause, int& pauses_left, const ImportConsole& console);

}  // namespace harbor::migrate
