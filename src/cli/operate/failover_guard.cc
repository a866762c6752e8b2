#include "cli/operate/failover_guard.h"

namespace harbor {

void RequireNoArrears(std::span<const LogDescription> logs) {
  for (size_t id = 0; id < logs.size(); ++id) {
    if (!logs[id].has_arrears) continue;
    Fail(Fault::kRefused,
         "log {} of {} has not caught up with the primary since its nodes restarted, so it cannot "
         "tell whether it still has all that it confirmed",
         id, logs[id].settings.name);
  }
}

void RequireWithinPolicy(const FailoverPolicy& policy, std::span<const LogDescription> logs,
                         Duration until_fenced) {
  for (size_t id = 0; id < logs.size(); ++id) {
    const LogDescription& log = logs[id];
    const std::string& name = log.settings.name;
    if (!log.origin.filter.prefixes.empty()) {
      Fail(Fault::kRefused, "{} holds only some of the keys", name);
    }
    if (!log.staleness_ms) {
      Fail(Fault::kRefused, "{} cannot tell how far behind log {} is", name, id);
    }
    if (*log.staleness_ms + until_fenced / 1ms > policy.max_loss_ms) {
      Fail(Fault::kRefused, "log {} of {} may lack more than the limit of {} s of writes", id, name,
           policy.max_loss_ms / 1000);
    }
  }
}

}  // namespace harbor
