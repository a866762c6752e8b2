#include "node/requests/bound_settings.h"

#include "node/messages/log_messages.h"

namespace harbor {

Task<Settings> BoundBySomeLog(Cluster& cluster) {
  constexpr uint32_t kLogsAsked = 3;
  Gather<LogDescription> logs;
  for (uint32_t number = 0; number < std::min(kLogsAsked, cluster.view().log_count()); ++number) {
    const LogId log{number};
    logs.Add(0, cluster.Call(cluster.view().OwnerOf(log).node,
                             DescribeLog{log, cluster.settings().version}));
  }
  while (auto log = co_await logs.Next()) {
    if (log->result.ok()) co_return std::move(log->result->settings);
  }
  Fail(Fault::kUnavailable, "its logs cannot store its settings");
}

}  // namespace harbor
