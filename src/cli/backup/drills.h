#pragma once

// Promoting a peer that only receives deposes nobody, so it may be a drill. But a backup ranks a
// later reign first, and nothing in a reign shows whose it is. So agents record in the index which
// clusters may lead, while their primary can still tell.
//
// Invariant: a backup goes over to a promoted cluster's reign only if that cluster was known to be
// one that may lead, or on the operator's word.

#include "cli/backup/round_writer.h"
#include "cli/operate/site.h"

namespace harbor {

class DrillGuard {
 public:
  // With `is_no_drill`, the operator has vouched for the site's present primary.
  DrillGuard(Site& site, RoundWriter& writer, bool is_no_drill)
      : site_(site), writer_(writer), is_no_drill_(is_no_drill) {}

  // Records that the site's leader may lead, and the rights that a primary has given, or the one
  // that a standby has been given.
  Task<> LearnRights();
  // Throws kRefused if the backup must not get this term from the site.
  Task<> RequireNoDrill(Term term);

 private:
  // Whether it would be the latest of all the backup's logs, and not their first.
  bool WouldTakeOver(const Reign& reign) const;

  Site& site_;
  RoundWriter& writer_;
  const bool is_no_drill_;
};

}  // namespace harbor
