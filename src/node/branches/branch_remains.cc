#include "node/branches/branch_remains.h"

#include "cluster/members/site/etcd_memory.h"
#include "core/runtime/ticks.h"

namespace harbor {
namespace {

// An owner that has yet to hear of the end may still write, so one look is not enough.
constexpr Duration kLookInterval = 2s;

// The mirror may be waiting for the room of one that has just ended.
Task<> AwaitNextLook(Cluster& cluster) {
  const Instant due = NextTick(kLookInterval);
  const size_t branches = cluster.settings().branches.all.size();
  if (branches == 0) co_await SleepUntil(due);
  while (Now() < due && cluster.settings().branches.all.size() >= branches) {
    co_await cluster.changed().Wait(due);
  }
}

}  // namespace

Task<> EraseEndedBranches(Cluster& cluster, BlockStore& store) {
  while (true) {
    co_await AwaitNextLook(cluster);
    if (cluster.settings().branches.next_number == 0) continue;
    for (const LogId log : store.Logs()) {
      if (!cluster.settings().branches.HasEnded(log) || IsMarkedAsRestored(cluster.view()))
        continue;
      std::ignore = co_await Try(store.Erase(log));
    }
  }
}

}  // namespace harbor
