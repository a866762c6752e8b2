#include "cluster/members/old_etcd.h"

#include "core/runtime/promise.h"

namespace harbor {
namespace {

// How much longer than the others a node that is marked down is waited for, if they all failed.
constexpr Duration kDownNodeGrace = 100ms;

}  // namespace

Task<std::optional<bool>> AskWhetherAheadOfEtcd(Network& network, const View& view) {
  const IsAheadOfEtcd request{view.settings.generation, view.settings.version};
  Gather<bool> answers;
  size_t awaited = 0;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::kEvicted) continue;
    // An old etcd knows neither which process a node runs now, nor whether it is up.
    Callee callee = CalleeFor(view, member);
    callee.party.incarnation = {};
    answers.Add(member.up ? 1 : 0, network.Call(callee, request, {.timeout = 1s}));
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

void FailAsOld(const std::string& cluster) {
  Fail(Fault::kRefused,
       "etcd is older than the nodes of {}, as after a restore; run `harbor recover --force` there",
       cluster);
}

}  // namespace harbor
