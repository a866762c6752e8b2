#pragma once

#include "cli/backup/manifest.h"

namespace harbor {

// Tells when chains have come far enough for one moment to lie after all that they had at some
// time. For that, all logs must have followed one clock for a while since. No I/O.
class Settling {
 public:
  // A log's chain, which is whole from `base` on, has got entries of this term, from the first time
  // to the second.
  void Note(LogId log, LogPoint base, const Term& term, WallMs first_ms, WallMs last_ms);
  // The moment is to lie after all entries so far.
  void Begin();
  // Those of these logs that need more entries, if it is to be so much later still. What was
  // noted with another base does not count, since the present chain may lack those times.
  std::vector<LogId> Behind(const std::map<LogId, LogPoint>& bases, Duration later) const;

 private:
  struct Tail {
    LogPoint base;
    Term term;
    WallMs since_ms = 0;  // The moment must lie after this. Both are in the log's time.
    WallMs end_ms = 0;
  };

  std::map<LogId, Tail> tails_;
};

}  // namespace harbor
