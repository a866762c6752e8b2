#pragma once

// Carries the ages of reigns between sites. See cluster/members/reign_clock.h.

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

// Stops the primary of that reign, which has outranked a promotion that seems to be later.
struct Contest {
  static constexpr std::string_view kMethod = "mirror.contest";
  using Reply = Empty;

  Reign reign;
  HARBOR_FIELDS(reign);
};

void ServeAges(RpcServer& server, Cluster& cluster);

// For one log of a cluster. Never ends.
Task<> KeepComparingAges(OpenLog& open_log);

}  // namespace harbor
