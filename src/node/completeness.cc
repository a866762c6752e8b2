#include "node/completeness.h"

#include <set>

#include "node/messages.h"

namespace harbor {

Task<> PublishCompletenessOnce(Cluster& cluster) {
  const uint32_t logs = cluster.settings().logs;
  std::set<NodeId> owners;
  for (uint32_t log = 0; log < logs; ++log) {
    owners.insert(cluster.view().OwnerOf(LogId{log}).node);
  }
  Gather<NodeStatus> answers;
  for (const NodeId owner : owners) {
    answers.Add(0, cluster.Call(owner, GetNodeStatus{}));
  }
  std::map<LogId, WallMs> reached;
  while (auto answer = co_await answers.Next()) {
    for (const LogStatus& log : answer->result->logs) {
      if (log.open) reached[log.id] = log.last_steady_ms;
    }
  }
  if (reached.size() < logs) co_return;
  WallMs complete_ms = reached.begin()->second;
  for (const auto& [log, time_ms] : reached) {
    complete_ms = std::min(complete_ms, time_ms);
  }
  if (complete_ms == cluster.view().complete_ms) co_return;
  co_await cluster.Commit({.expect = {{SettingsKey(), cluster.view().RevisionOf(SettingsKey())}},
                           .put = {{CompleteKey(), PackMeta(complete_ms)}}});
}

Task<> PublishCompleteness(Cluster& cluster, Duration interval) {
  while (true) {
    co_await Sleep(interval);
    const bool mine = cluster.view().OwnerOf(LogId{0}).node == cluster.self();
    // After a failure the old time stands, and logs merely keep more.
    if (mine && cluster.settings().role == Role::kStandby) {
      const auto published = co_await Try(PublishCompletenessOnce(cluster));
    }
  }
}

}  // namespace harbor
