#include "node/time/completeness.h"

#include <set>

#include "cluster/members/placement/placement.h"
#include "core/runtime/for_each.h"
#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"
#include "node/time/common_stretch.h"

namespace harbor {
namespace {

constexpr size_t kLogsAtOnce = 32;
constexpr Duration kIntervalOnFullDisks = 1s;
// Logs that are level, and this far from their common stretch, are not about to leave it.
constexpr int64_t kLongPastMs = 60'000;

template <class Request>
Task<typename Request::Reply> CallOwner(Cluster& cluster, const Request& request) {
  return cluster.Call(cluster.view().OwnerOf(request.log).node, request);
}

// `ends` is what the logs' last entries would tell if their times compared, and `level` whether
// those are close. It stands in if no consistent promotion is to be had, so that trimming goes on.
Task<CommonStretch> LookAcrossBreaks(Cluster& cluster, CommonStretch ends, bool level) {
  const auto describe = [&](size_t log) {
    return CallOwner(cluster, DescribeLog{static_cast<LogId>(log)});
  };
  std::vector<LogDescription> logs;
  for (auto& log : co_await ForEach<LogDescription>(ends.spans.size(), kLogsAtOnce, describe)) {
    logs.push_back(std::move(*log));
  }
  const ReadEntries read = [&](ReadLogEntries request) { return CallOwner(cluster, request); };
  auto common = co_await Try(FindCommonStretch(logs, read));
  if (common.Is(Fault::kNotFound) || common.Is(Fault::kRefused)) co_return ends;
  Result<WallMs> cut_ms = co_await Try(LatestCutByOneRuler(logs, *common, read));
  if (cut_ms.Is(Fault::kRefused)) co_return ends;
  common->steady_ms = *cut_ms;
  // Nodes that boot seconds apart may give one steady time bases that never count as the same.
  if (level && ends.steady_ms > common->steady_ms + kLongPastMs) co_return ends;
  co_return std::move(*common);
}

// Each log's ruler, and the position since which it has had that.
using Rulers = std::vector<std::pair<RulerId, Position>>;

// `passed` are the last rulers whose changes were found to lie before the cut. They stay there, so
// the logs need not be read again.
Task<> Publish(Cluster& cluster, Rulers& passed) {
  const uint32_t logs = cluster.view().log_count();
  const MetaStore::Revision settings_revision = cluster.view().RevisionOf(SettingsKey());
  std::set<NodeId> owners;
  for (uint32_t log = 0; log < logs; ++log) {
    owners.insert(cluster.view().OwnerOf(LogId{log}).node);
  }
  Gather<NodeStatus> answers;
  for (const NodeId owner : owners) {
    answers.Add(0, cluster.Call(owner, GetNodeStatus{}));
  }
  std::map<LogId, LogStatus> open;
  while (auto answer = co_await answers.Next()) {
    for (const LogStatus& log : answer->result->logs) {
      if (log.open) open[log.id] = log;
    }
  }
  if (open.size() < logs) co_return;
  CommonStretch common{.steady_ms = std::numeric_limits<WallMs>::max()};
  WallMs latest_ms = 0;
  bool has_break = false;
  Rulers rulers;
  for (const auto& [id, log] : open) {
    common.steady_ms = std::min(common.steady_ms, log.last_steady_ms);
    common.spans.push_back({log.last_break, log.last});
    latest_ms = std::max(latest_ms, log.last_steady_ms);
    has_break |= log.last_break != 0;
    rulers.emplace_back(log.ruler, log.ruler_since);
  }
  // An empty log has the time 0, and holds back all others.
  if ((has_break || rulers != passed) && common.steady_ms != 0) {
    const WallMs ends_ms = common.steady_ms;
    const bool level = latest_ms <= ends_ms + TimeBase::kSlackMs;
    common = co_await LookAcrossBreaks(cluster, common, level);
    if (common.steady_ms >= ends_ms) passed = std::move(rulers);
  }
  if (!has_break || common.steady_ms == 0) common.spans.clear();
  const View& view = cluster.view();
  if (common.steady_ms == view.complete_ms && common.spans == view.complete_spans) co_return;
  co_await cluster.Commit({.expect = {{SettingsKey(), settings_revision}},
                           .put = {{CompleteKey(), PackComplete(common.steady_ms, common.spans)}}});
}

}  // namespace

Task<> PublishCompletenessOnce(Cluster& cluster) {
  Rulers passed;
  co_await Publish(cluster, passed);
}

Task<> PublishCompleteness(Cluster& cluster, Duration interval) {
  Rulers passed;
  while (true) {
    // Full disks wait for the trims that it allows.
    const Instant due = Now() + interval;
    do {
      co_await SleepUntil(std::min(due, Now() + kIntervalOnFullDisks));
    } while (Now() < due && HasRoom(cluster));
    const bool mine = cluster.view().OwnerOf(LogId{0}).node == cluster.self();
    // After a failure the old time stands, and logs merely keep more.
    if (mine && cluster.settings().TakesEntries()) {
      const auto published = co_await Try(Publish(cluster, passed));
    }
  }
}

}  // namespace harbor
