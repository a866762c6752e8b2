#include "cluster/members/site/old_etcd.h"

#include <set>

#include "cluster/members/site/etcd_memory.h"
#include "core/runtime/promise.h"

namespace harbor {
namespace {

// How much longer than the others a node that is marked down is waited for.
constexpr Duration kDownNodeGrace = 100ms;

Task<bool> AnyRemembersMore(Network& network, MetaStore& meta, View view, Duration limit) {
  Gather<EtcdMemory> answers;
  AskForMemories(network, view, limit, answers);
  std::set<NodeId> awaited;
  for (const auto& [id, member] : view.members) {
    if (member.Alive()) awaited.insert(id);
  }
  PooledMemories memories;
  Instant deadline = kNever;
  while (auto answer = co_await answers.Next(deadline)) {
    const auto node = static_cast<NodeId>(answer->tag);
    if (awaited.erase(node) > 0 && awaited.empty()) deadline = Now() + kDownNodeGrace;
    if (answer->result.ok()) memories.Add({{std::move(*answer->result)}});
  }
  co_return (co_await MarkIfForgotten(meta, view, memories)).has_value();
}

}  // namespace

Task<Truth> AskWhetherAheadOfEtcd(Network& network, const View& view, Duration limit) {
  if (IsMarkedAsRestored(view)) co_return Truth::kYes;
  const IsAheadOfEtcd request{view.settings.generation, view.settings.version};
  Gather<bool> answers;
  std::set<NodeId> awaited;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::kEvicted) continue;
    // An old etcd knows neither which process a node runs now, nor whether it is up.
    Callee callee = CalleeFor(view, member);
    callee.party.incarnation = {};
    answers.Add(Raw(id), network.Call(callee, request, {.timeout = limit}));
    if (member.up) awaited.insert(id);
  }
  Poll<NodeId, bool> up;
  Poll<NodeId, bool> down;
  Instant deadline = kNever;
  while (auto answer = co_await answers.Next(deadline)) {
    const auto node = static_cast<NodeId>(answer->tag);
    const bool is_up = awaited.erase(node) > 0;
    if (is_up && awaited.empty()) deadline = Now() + kDownNodeGrace;
    (is_up ? up : down).Note(node, std::move(answer->result));
    if (up.Any(std::identity()) == Truth::kYes) co_return Truth::kYes;
    // Every node follows etcd, so one speaks for those that are silent.
    if (awaited.empty() && !up.answers().empty()) co_return Truth::kNo;
  }
  if (down.answers().empty()) co_return Truth::kUnknown;
  co_return down.Any(std::identity()) == Truth::kYes ? Truth::kYes : Truth::kNo;
}

Task<Truth> FindWhetherEtcdIsOld(Network& network, MetaStore& meta, const View& view,
                                 Duration limit) {
  Gather<bool> remembers_more;
  remembers_more.Add(0, AnyRemembersMore(network, meta, view, limit));
  const Truth is_ahead = co_await AskWhetherAheadOfEtcd(network, view, limit);
  if (is_ahead == Truth::kYes || *(co_await remembers_more.Next())->result) co_return Truth::kYes;
  co_return is_ahead;
}

void FailAsOld(const std::string& cluster) {
  Fail(Fault::kRefused,
       "etcd is older than the nodes of {}, as after a restore; run `harbor recover --force` there",
       cluster);
}

}  // namespace harbor
