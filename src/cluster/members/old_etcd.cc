#include "cluster/members/old_etcd.h"

#include "core/runtime/promise.h"

namespace harbor {

Task<bool> AnyNodeIsAheadOfEtcd(Network& network, const View& view) {
  const IsAheadOfEtcd request{view.settings.generation, view.settings.version};
  Gather<bool> answers;
  for (const auto& [id, member] : view.members) {
    if (!member.Alive()) continue;
    answers.Add(0, network.Call(CalleeFor(view, member), request, {.timeout = 1s}));
  }
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok() && *answer->result) co_return true;
  }
  co_return false;
}

}  // namespace harbor
