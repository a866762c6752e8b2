#include "cluster/members/placement/giving_way.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

using enum GiveWay;
using enum Headroom;

TEST(GivingWay, FollowsTheTable) {
  // clang-format off
  constexpr auto kTable = std::to_array<std::pair<RoomFacts, GiveWay>>({
      //        full   history  small     a source
      //               is spent branches  waits
      {{kAmple, false, false,   false,    false}, kNothing},
      {{kAmple, false, true,    false,    true},  kNothing},
      {{kLow,   false, false,   false,    false}, kBranchGrowth},
      {{kLow,   false, true,    false,    true},  kBranchGrowth},
      {{kLow,   false, true,    true,     false}, kBranchGrowth},
      {{kTight, false, false,   false,    false}, kOldestHistory},
      {{kTight, false, false,   true,     true},  kOldestHistory},
      {{kTight, false, true,    true,     false}, kOldestHistory},
      {{kTight, false, true,    false,    false}, kOpenBranches},
      {{kTight, false, true,    false,    true},  kOpenBranches},
      {{kAmple, true,  false,   false,    false}, kAllThatIsSpare},
      {{kTight, true,  false,   false,    false}, kAllThatIsSpare},
      {{kTight, true,  true,    true,     false}, kAllThatIsSpare},
      {{kTight, true,  false,   false,    true},  kWayBack},
      {{kTight, true,  true,    true,     true},  kWayBack},
  });
  // clang-format on
  for (size_t row = 0; row < kTable.size(); ++row) {
    EXPECT_EQ(WhatGivesWay(kTable[row].first), kTable[row].second) << "row " << row;
  }
}

}  // namespace
}  // namespace harbor
