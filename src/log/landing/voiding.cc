#include "log/landing/voiding.h"

#include "cluster/members/landing_streams.h"
#include "core/runtime/ticks.h"
#include "log/commit/collection.h"

namespace harbor {
namespace {

constexpr Duration kVoidInterval = 200ms;

}  // namespace

Task<> VoidGrantsWhileLost(LogContext& context) {
  Cluster& cluster = context.cluster;
  const LogId lost = context.claim.log();
  while (true) {
    co_await SleepUntil(NextTick(kVoidInterval));
    if (!context.standing.HasLost()) continue;
    for (const LogId stream : ExistingStreams(cluster.view())) {
      const NodeId lander = cluster.view().OwnerOf(stream).node;
      // A call is sent at once. If it is lost, the next one follows.
      if (lander != NodeId{}) std::ignore = cluster.Call(lander, VoidGrants{stream, lost});
    }
  }
}

}  // namespace harbor
