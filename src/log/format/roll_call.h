#pragma once

#include "cluster/members/records/view.h"

namespace harbor {

// Who was there when a directory began. None of these can have lost a later one unawares: a process
// that still runs lists all that it took, and an evicted node took nothing.
struct RollCall {
  std::vector<Incarnation> running;
  std::vector<NodeId> evicted;

  static RollCall Of(const View& view) {
    RollCall call;
    for (const auto& [id, member] : view.members) {
      if (member.duty == Duty::kEvicted) {
        call.evicted.push_back(id);
      } else {
        call.running.push_back(member.incarnation);
      }
    }
    return call;
  }
  HARBOR_FIELDS(running, evicted);
};

}  // namespace harbor
