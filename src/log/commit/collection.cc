#include "log/commit/collection.h"

#include <algorithm>

#include "core/runtime/promise.h"

namespace harbor {
namespace {

// An answer may have megabytes, which must not hold up commits.
constexpr CallOptions kCollectCall{Priority::kRead, 2s};
constexpr Duration kRetryInterval = 50ms;

Task<> Ask(Cluster& cluster, NodeId lander, const Collect& request, Collected& answer) {
  answer = co_await cluster.Call(lander, request, kCollectCall);
}

Task<> UntilMoved(Cluster& cluster, LogId stream, Epoch epoch) {
  while (cluster.view().OwnerOf(stream).epoch == epoch) {
    co_await cluster.changed().Wait();
  }
  Fail(Fault::kNotOwner, "landing stream {} has moved", Raw(stream));
}

}  // namespace

Task<Collected> CollectOnce(Cluster& cluster, Collect request) {
  const Owner owner = cluster.view().OwnerOf(request.stream);
  Collected answer;
  co_await FirstOf(Ask(cluster, owner.node, request, answer),
                   UntilMoved(cluster, request.stream, owner.epoch));
  co_return answer;
}

Task<Collected> CollectUntilAnswered(Cluster& cluster, Collect request) {
  return CollectAndReport(cluster, std::move(request), [](const Error&) {});
}

Task<Collected> CollectAndReport(Cluster& cluster, Collect request,
                                 std::function<void(const Error&)> on_failure) {
  while (true) {
    const Epoch asked = cluster.view().OwnerOf(request.stream).epoch;
    auto answer = co_await Try(CollectOnce(cluster, request));
    if (answer.ok() || answer.Is(Fault::kFenced)) co_return std::move(*answer);
    on_failure(answer.error());
    if (cluster.view().OwnerOf(request.stream).epoch == asked) {
      co_await cluster.changed().WaitFor(kRetryInterval);
    }
  }
}

std::vector<Chunk> TakeFollowing(std::vector<Chunk>& pool, Position last) {
  std::ranges::sort(pool, {}, &Chunk::first);
  std::vector<Chunk> following;
  auto next = pool.begin();
  for (; next != pool.end() && next->first <= last + 1; ++next) {
    if (next->last <= last) continue;
    last = next->last;
    following.push_back(std::move(*next));
  }
  pool.erase(pool.begin(), next);
  return following;
}

}  // namespace harbor
