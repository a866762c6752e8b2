#pragma once

#include "cli/operate/role_change.h"
#include "mirror/sites/leading.h"

namespace harbor {

// Keeps a promotion from deposing a healthy primary, however long it takes. A primary that answers
// is not taken for dead while it hands over its role or one of its logs. See
// testkit/model/sites.pml.
class PrimaryGuard {
 public:
  PrimaryGuard(RoleChange& change, bool force);

  // Yields a primary that answers for all these logs, a switchover between two other clusters, or
  // neither.
  Task<LivePrimary> Look(std::vector<LogId> logs);
  // Throws kRefused if it finds either, after opening a standby that the promotion has closed.
  Task<> RefuseBesidePrimary(std::vector<LogId> logs);
  // The same, with a new look that ends at about that time if the primary is still silent.
  Task<> RefuseIfBackBy(Instant end, std::vector<LogId> logs);

 private:
  Task<LivePrimary> AskOnce(std::vector<LogId>& unled);

  RoleChange& change_;
  bool force_;
  bool was_standby_;
  Instant asked_at_ = Instant::min();
  bool was_slow_ = false;  // The last look took long to find nothing.
  Duration waited_{};      // For a doubt to end, by this look and recent ones.
};

}  // namespace harbor
