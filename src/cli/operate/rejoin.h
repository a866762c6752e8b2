#pragma once

#include "cli/operate/going_back.h"

namespace harbor {

struct Rejoined {
  struct Log {
    Position last = 0;  // Before going back.
    Position fork = 0;  // The last position that both clusters are known to share.
  };

  std::vector<Log> logs;
  Filter held;  // The keys that the cluster had.
  uint64_t exported = 0;
  uint64_t rows = 0;  // Exported as well, where a log no longer held the writes.
  std::optional<std::string> why_no_old_copy;  // As KeepOldCopy yields it.
  size_t spared = 0;                           // Logs that a reseed did not empty. See OldCopyPlan.
};

// Makes `site` a standby of `primary`: exports the writes that `primary` lacks, and goes back to
// the fork. With `reseed` it empties the logs instead, to be copied anew. Safe to run again after a
// crash at any step, and beside any other command. Only a reseed needs the link between the two.
// A site that `only_receives` from the primary gives up any reign of its own, however late.
Task<Rejoined> Rejoin(Site& site, Site& primary, Export& out, bool reseed,
                      bool only_receives = false);

}  // namespace harbor
