#include "cluster/members/placement/giving_way.h"

#include "cluster/members/placement/placement.h"

namespace harbor {
namespace {

constexpr Duration kQuickRestart = 30s;
constexpr Duration kLongestRestart = 10min;

// As if the nodes were back that have been down for less than `absence`.
RoomFacts RoomWithReturns(const View& view, Duration absence) {
  View restarted = view;
  for (auto& [id, member] : restarted.members) {
    if (!member.up && WallNow() - member.since_ms >= absence / 1ms) continue;
    member.up = true;
    member.stopping = false;
  }
  return std::ranges::min(RoomOf(view), RoomOf(restarted), {}, WhatGivesWay);
}

}  // namespace

RoomFacts RoomOf(const View& view) {
  RoomFacts facts{.is_full = !HasRoom(view)};
  for (const Headroom level : {Headroom::kLow, Headroom::kTight}) {
    if (!IsDownTo(view, level)) break;
    facts.headroom = level;
  }
  return facts;
}

RoomFacts LastingRoomOf(const View& view) {
  const RoomFacts now = RoomOf(view);
  if (WhatGivesWay(now) == GiveWay::kNothing) return now;
  RoomFacts lasting = RoomWithReturns(view, kLongestRestart);
  // Writes are refused meanwhile, so room is given up a step at a time, until they are not.
  if (now.is_full && RoomWithReturns(view, kQuickRestart).is_full) {
    lasting.headroom = Headroom::kTight;
  }
  return lasting;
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
