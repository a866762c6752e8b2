#include "log/landing/voiding.h"

#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/ticks.h"
#include "log/commit/collection.h"

namespace harbor {
namespace {

constexpr Duration kVoidInterval = 200ms;

}  // namespace

Task<> VoidGrantsWhileLost(LogContext& context, std::function<void()> on_loss) {
  Cluster& cluster = context.cluster;
  const LogId lost = context.claim.log();
  for (bool has_lost = false;;) {
    co_await SleepUntil(NextTick(kVoidInterval));
    const bool had_lost = std::exchange(has_lost, context.standing.HasLost());
    if (!has_lost) continue;
    if (!had_lost) on_loss();
    for (const LogId stream : ExistingStreams(cluster.view())) {
      const NodeId lander = cluster.view().OwnerOf(stream).node;
      // A call is sent at once. If it is lost, the next one follows.
      if (lander != NodeId{}) std::ignore = cluster.Call(lander, VoidGrants{stream, lost});
    }
  }
}

}  // namespace harbor
