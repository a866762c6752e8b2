#include "cluster/members/old_etcd.h"

#include <set>

#include "cluster/members/etcd_memory.h"
#include "core/runtime/promise.h"

namespace harbor {
namespace {

// How much longer than the others a node that is marked down is waited for.
constexpr Duration kDownNodeGrace = 100ms;
constexpr Duration kAnswerLimit = 1s;

Task<bool> AnyRemembersMore(Network& network, MetaStore& meta, View view) {
  Gather<EtcdMemory> answers;
  AskForMemories(network, view, kAnswerLimit, answers);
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

Task<std::optional<bool>> AskWhetherAheadOfEtcd(Network& network, const View& view) {
  if (IsMarkedAsRestored(view)) co_return true;
  const IsAheadOfEtcd request{view.settings.generation, view.settings.version};
  Gather<bool> answers;
  size_t awaited = 0;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::kEvicted) continue;
    // An old etcd knows neither which process a node runs now, nor whether it is up.
    Callee callee = CalleeFor(view, member);
    callee.party.incarnation = {};
    answers.Add(member.up ? 1 : 0, network.Call(callee, request, {.timeout = kAnswerLimit}));
    if (member.up) ++awaited;
  }
  bool heard_one_up = false;
  std::optional<bool> word_of_down;
  Instant deadline = kNever;
  while (auto answer = co_await answers.Next(deadline)) {
    const bool is_up = answer->tag != 0;
    if (is_up && --awaited == 0) deadline = Now() + kDownNodeGrace;
    if (answer->result.ok()) {
      if (is_up && *answer->result) co_return true;
      if (is_up) heard_one_up = true;
      if (!is_up) word_of_down = word_of_down.value_or(false) || *answer->result;
    }
    if (heard_one_up && awaited == 0) co_return false;
  }
  co_return word_of_down;
}

Task<bool> AnyNodeIsAheadOfEtcd(Network& network, const View& view) {
  co_return (co_await AskWhetherAheadOfEtcd(network, view)).value_or(false);
}

Task<std::optional<bool>> FindWhetherEtcdIsOld(Network& network, MetaStore& meta,
                                               const View& view) {
  Gather<bool> remembers_more;
  remembers_more.Add(0, AnyRemembersMore(network, meta, view));
  const std::optional<bool> is_ahead = co_await AskWhetherAheadOfEtcd(network, view);
  if (is_ahead.value_or(false) || *(co_await remembers_more.Next())->result) co_return true;
  co_return is_ahead;
}

void FailAsOld(const std::string& cluster) {
  Fail(Fault::kRefused,
       "etcd is older than the nodes of {}, as after a restore; run `harbor recover --force` there",
       cluster);
}

}  // namespace harbor
