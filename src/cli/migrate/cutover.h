#pragma once

// The last step of an import that has been following its source.
//
// Invariant: the source stays closed only if all of this was shown within the pause, after it had
// been closed. Every reported change is compared. It has just as many keys as the import knows of.
// Its servers are still its primaries, also by the word of those that could replace them. The
// target is the same primary, and has lost nothing.

#include "cli/migrate/session.h"

namespace harbor::migrate {

// What one session's cutover leaves to the next.
struct CutoverTries {
  std::vector<std::string> watchdog;  // The arguments that start one.
  int pauses_left = 3;
  // For servers that went out of reach while they were closed, by address.
  std::map<std::string, load::Command> owed_reopenings;
};

// Throws unless it succeeds, having reopened the source or noted that as owed.
void CutOver(Session& session, Duration pause, CutoverTries& tries, const ImportConsole& console);

}  // namespace harbor::migrate
