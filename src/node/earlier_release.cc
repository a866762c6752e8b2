#include "node/earlier_release.h"

#include "cluster/members/callee.h"
#include "node/identity_messages.h"

namespace harbor {

Task<> RequireNoEarlierRelease(Network& network, const View& view) {
  Gather<NodeIdentity> answers;
  for (const auto& [id, member] : view.members) {
    if (member.release >= kRelease || member.duty == Duty::kEvicted) continue;
    answers.Add(Raw(id), network.Call(CalleeFor(view, member), GetIdentity{}, {.timeout = 2s}));
  }
  while (const auto answer = co_await answers.Next()) {
    if (!answer->result.Is(Fault::kRefused)) continue;
    Fail(Fault::kRefused,
         "stop all nodes of the earlier release before starting this one; {} at {}",
         view.Find(static_cast<NodeId>(answer->tag))->name, answer->result.error().what());
  }
}

}  // namespace harbor
