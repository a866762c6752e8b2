#include "log/landing/voiding.h"

#include <algorithm>

#include "cluster/members/landing_streams.h"
#include "core/runtime/ticks.h"
#include "log/commit/collection.h"

namespace harbor {
namespace {

constexpr Duration kVoidInterval = 200ms;

}  // namespace

std::vector<LogId> LogsThatRestOn(const Settings& settings, LogId log) {
  if (!IsLandingStream(log)) return {log};
  std::vector<LogId> logs;
  for (uint32_t one = 0; one < settings.logs; ++one) {
    if (std::ranges::count(StreamsFor(settings, LogId{one}), log) > 0) logs.push_back(LogId{one});
  }
  return logs;
}

Task<> VoidGrantsWhileLost(LogContext& context) {
  Cluster& cluster = context.cluster;
  while (true) {
    co_await SleepUntil(NextTick(kVoidInterval));
    if (!context.has_lost) continue;
    std::map<LogId, std::vector<LogId>> by_stream;
    for (const LogId log : LogsThatRestOn(cluster.settings(), context.claim.log())) {
      for (const LogId stream : StreamsFor(cluster.settings(), log)) {
        by_stream[stream].push_back(log);
      }
    }
    for (const auto& [stream, logs] : by_stream) {
      const NodeId lander = cluster.view().OwnerOf(stream).node;
      // A call is sent at once. If it is lost, the next one follows.
      if (lander != NodeId{}) std::ignore = cluster.Call(lander, VoidGrants{stream, logs});
    }
  }
}

}  // namespace harbor
