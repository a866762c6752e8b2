#pragma once

// A source would find a standby's loss only with its next call, and show the old watermark until
// then. So it is told before the log goes on without its entries.

#include "cluster/members/site/cluster.h"
#include "mirror/wire/messages.h"

namespace harbor {

// The sender no longer has all that it confirmed of this log.
struct LossNotice {
  static constexpr std::string_view kMethod = "mirror.lost";
  using Reply = Empty;

  Route route;

  void CheckSender(const Signer& caller) { route.NoteSigner(caller); }
  HARBOR_FIELDS(route);
};

// Tells every site that may ship the log here, with its `origin` if that is known. Gives up on them
// after a second.
Task<> GiveNoticeOfLoss(Cluster& cluster, LogId log, Origin origin = {});

}  // namespace harbor
