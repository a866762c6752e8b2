#include "cluster/members/giving_way.h"

#include "cluster/members/placement.h"

namespace harbor {

RoomFacts RoomOf(const View& view) {
  RoomFacts facts{.is_full = !HasRoom(view)};
  for (const Headroom level : {Headroom::kLow, Headroom::kTight}) {
    if (!IsDownTo(view, level)) break;
    facts.headroom = level;
  }
  return facts;
}

RoomFacts LastingRoomOf(const View& view) {
  constexpr Duration kLongestRestart = 10min;
  const RoomFacts now = RoomOf(view);
  if (WhatGivesWay(now) == GiveWay::kNothing) return now;
  View restarted = view;
  for (auto& [id, member] : restarted.members) {
    if (!member.up && WallNow() - member.since_ms >= kLongestRestart / 1ms) continue;
    member.up = true;
    member.stopping = false;
  }
  return std::ranges::min(now, RoomOf(restarted), {}, WhatGivesWay);
}

GiveWay WhatGivesWay(const RoomFacts& facts) {
  if (facts.is_full) return facts.holds_up_source ? GiveWay::kWayBack : GiveWay::kAllThatIsSpare;
  switch (facts.headroom) {
    case Headroom::kTight:
      return facts.history_is_spent && !facts.branches_are_small ? GiveWay::kOpenBranches
                                                                 : GiveWay::kOldestHistory;
    case Headroom::kLow:
      return GiveWay::kBranchGrowth;
    case Headroom::kAmple:
      break;
  }
  return GiveWay::kNothing;
}

}  // namespace harbor
