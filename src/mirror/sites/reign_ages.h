#pragma once

// Carries the ages of reigns between sites. See cluster/members/time/reign_clock.h.

#include "log/owner/open_log.h"

namespace harbor {

// Any node answers. Ages travel only in replies, since only an asker can tell how stale they are.
struct AskAges {
  static constexpr std::string_view kMethod = "mirror.ages";
  using Reply = std::vector<ReignAge>;

  // A primary that has no age yet takes it from this. A standby that never gets one stamps by its
  // date, so that then has to agree only with another standby's, as in 0.4.0.
  WallMs date_ms = 0;
  HARBOR_FIELDS(date_ms);
};

// A site holds entries of a reign that is outranked. Any node passes this on, and a primary judges
// whether it may go on.
struct Contest {
  static constexpr std::string_view kMethod = "mirror.contest";
  using Reply = Empty;

  Reign reign;
  uint64_t measured_from = 0;        // As in its age.
  std::vector<std::string> senders;  // So that it does not circle in a ring.
  HARBOR_FIELDS(reign, measured_from, senders);
};

void ServeAges(RpcServer& server, Cluster& cluster);

// For one log of a cluster. Never ends.
Task<> KeepComparingAges(OpenLog& open_log);

}  // namespace harbor
