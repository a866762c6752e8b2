#pragma once

// What nodes are asked around a promotion.

#include "mirror/sites/leading.h"
#include "node/host/log_host.h"

namespace harbor {

// Yields this log's primary if that answers, if only through relays, and can take writes.
struct NameLivePrimary {
  static constexpr std::string_view kMethod = "log.name_live_primary";
  using Reply = LivePrimary;

  LogId log{};
  HARBOR_FIELDS(log);
};

// Waits for the log's state to have all of its entries. Yields why it does not, or nothing.
struct AwaitState {
  static constexpr std::string_view kMethod = "log.await_state";
  static constexpr Duration kLongestWait = 20s;
  using Reply = std::optional<std::string>;

  LogId log{};
  HARBOR_FIELDS(log);
};

// Changes nothing. Throws kRefused if going back to `last` would leave the log unreadable.
struct RehearseRewind {
  static constexpr std::string_view kMethod = "log.rehearse_rewind";
  static constexpr CallOptions kCall = {.timeout = 1h};
  using Reply = Empty;

  LogId log{};
  Position last = 0;
  HARBOR_FIELDS(log, last);
};

void ServePromotionRequests(RpcServer& server, Cluster& cluster, LogHost& host);

}  // namespace harbor
