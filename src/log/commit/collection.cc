#include "log/commit/collection.h"

#include <algorithm>

#include "cluster/members/records/retry_pause.h"
#include "core/runtime/promise.h"
#include "log/commit/relayed_collect.h"

namespace harbor {
namespace {

// An answer may have megabytes, which must not hold up commits.
constexpr CallOptions kCollectCall{Priority::kRead, 2s};
constexpr Duration kRetryInterval = 50ms;

template <class Request>
Task<> Ask(Cluster& cluster, NodeId node, Request request, Collected& answer) {
  answer = co_await cluster.Call(node, request, kCollectCall);
}

Task<> UntilMoved(Cluster& cluster, LogId stream, Epoch epoch) {
  while (cluster.view().OwnerOf(stream).epoch == epoch) {
    co_await cluster.changed().Wait();
  }
  Fail(Fault::kNotOwner, "landing stream {} has moved", Raw(stream));
}

Task<Collected> CollectThrough(Cluster& cluster, std::optional<NodeId> relay, Collect request) {
  const Owner owner = cluster.view().OwnerOf(request.stream);
  Collected answer;
  co_await FirstOf(relay ? Ask(cluster, *relay, RelayedCollect{request}, answer)
                         : Ask(cluster, owner.node, request, answer),
                   UntilMoved(cluster, request.stream, owner.epoch));
  co_return answer;
}

// The next healthy node on the ring, other than this one and the lander.
std::optional<NodeId> RelayAfter(const Cluster& cluster, NodeId last, NodeId lander) {
  std::optional<NodeId> next;
  const auto distance = [last](NodeId node) { return Raw(node) - Raw(last) - 1; };
  for (const auto& [node, member] : cluster.view().members) {
    if (node == cluster.self() || node == lander || !cluster.Healthy(node)) continue;
    if (!next || distance(node) < distance(*next)) next = node;
  }
  return next;
}

bool IsSilence(const Result<Collected>& answer) {
  return answer.Is(Fault::kTimeout) || answer.Is(Fault::kUnreachable);
}

}  // namespace

void Collected::Add(const Piece& piece) {
  chunks.push_back(piece.chunk);
  committed = std::max(committed.value_or(0), piece.sent_at_end.value_or(piece.chunk.first - 1));
  if (!piece.begins) return;
  if (!terms) terms.emplace();
  terms->push_back(*piece.begins);
}

Position Collected::ProvedCommitted() const {
  if (committed) return *committed;
  // No batch is sent ahead while the cluster may have a node of 0.4.1.
  return chunks.empty() ? 0 : std::ranges::max(chunks, {}, &Chunk::first).first - 1;
}

Task<Collected> CollectOnce(Cluster& cluster, Collect request) {
  return CollectThrough(cluster, std::nullopt, std::move(request));
}

Task<Collected> PassToLander(Cluster& cluster, RelayedCollect relayed) {
  auto answer = co_await Try(CollectOnce(cluster, std::move(relayed.request)));
  // Or the asker would take this node to be the silent one.
  if (IsSilence(answer)) throw Error(Fault::kUnavailable, answer.error().what());
  co_return std::move(*answer);
}

Task<Collected> CollectUntilAnswered(Cluster& cluster, Collect request) {
  return CollectAndReport(cluster, std::move(request), [](const Error&) {});
}

Task<Collected> CollectAndReport(Cluster& cluster, Collect request,
                                 std::function<void(const Error&)> on_failure) {
  const Instant began = Now();
  for (std::optional<NodeId> relay;;) {
    const Owner lander = cluster.view().OwnerOf(request.stream);
    const Epoch asked = lander.epoch;
    auto answer = co_await Try(CollectOnce(cluster, request));
    const Member* member = cluster.view().Find(lander.node);
    if (IsSilence(answer) && member != nullptr && member->Alive()) {
      relay = RelayAfter(cluster, relay.value_or(cluster.self()), lander.node);
      if (relay) answer = co_await Try(CollectThrough(cluster, relay, request));
    }
    if (answer.ok() || answer.Is(Fault::kFenced)) co_return std::move(*answer);
    on_failure(answer.error());
    const Instant again = Now() + RetryPause(cluster.view(), kRetryInterval, Now() - began);
    while (cluster.view().OwnerOf(request.stream).epoch == asked && Now() < again) {
      co_await cluster.changed().Wait(again);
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
