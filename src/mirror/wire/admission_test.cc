#include "mirror/wire/admission.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr ClusterId kOurs{1};
constexpr Reign kFirst{kOurs, 1};
constexpr Reign kSecond{kOurs, 2, 10};
constexpr Reign kSecondAgain{kOurs, 2, 11};
constexpr Reign kOther{ClusterId{2}, 9};

TEST(Admission, AnEmptyLogIsBoundByItsCluster) {
  EXPECT_EQ(StandingOf(kFirst, {}, {}), ReignStanding::kToBeJoined);
  EXPECT_EQ(StandingOf(kFirst, kFirst, {}), ReignStanding::kFollowed);
  EXPECT_EQ(StandingOf(kOther, kFirst, {}), ReignStanding::kForeign);
  EXPECT_EQ(StandingOf(kFirst, kSecond, {}), ReignStanding::kSuperseded);
  EXPECT_EQ(StandingOf({}, {}, {}), ReignStanding::kForeign);
}

TEST(Admission, ALogBindsAClusterThatHasRecordedNothing) {
  EXPECT_EQ(StandingOf(kSecond, {}, kSecond), ReignStanding::kToBeJoined);
  EXPECT_EQ(StandingOf(kOther, {}, kSecond), ReignStanding::kForeign);
  EXPECT_EQ(StandingOf(kFirst, {}, kSecond), ReignStanding::kSuperseded);
}

TEST(Admission, StampsOrderOneEra) {
  EXPECT_EQ(StandingOf(kSecondAgain, kSecond, kFirst), ReignStanding::kToBeJoined);
  EXPECT_EQ(StandingOf(kSecond, kSecondAgain, kFirst), ReignStanding::kSuperseded);
}

TEST(Admission, OrderedStampsOutrankErasAndOldStampsDoNot) {
  constexpr Reign kLateInEra2{kOurs, 2, Reign::kOrderedStamp + 9};
  constexpr Reign kEarlyInEra3{kOurs, 3, Reign::kOrderedStamp + 8};
  constexpr Reign kOldOfASlowClock{kOurs, 3, 1};
  EXPECT_TRUE(kLateInEra2.Supersedes(kEarlyInEra3));
  EXPECT_TRUE(kOldOfASlowClock.Supersedes(kSecond));
  EXPECT_TRUE(kLateInEra2.Supersedes(kOldOfASlowClock));
}

TEST(Admission, ARelayVouchesForItsEntriesAndNotForWhatItFollows) {
  const History history{{{.first = 1, .id = TermId{1}, .founder = kOurs, .era = 1}}};
  EXPECT_EQ(ReignOf({.role = Role::kStandby, .followed = kSecond}, history, 5), kFirst);
  EXPECT_EQ(ReignOf({.role = Role::kPrimary, .era = 2, .followed = kSecond}, history, 5), kSecond);
}

TEST(Admission, OnlyAFounderOfTheSameNameReplacesACluster) {
  Settings own{.id = kOurs, .name = "p", .role = Role::kPrimary, .era = 1};
  EXPECT_TRUE(Replaces(own, {"dr", "p", kOther}));
  EXPECT_FALSE(Replaces(own, {"dr", "q", kOther}));
  EXPECT_FALSE(Replaces(own, {"dr", "p", kFirst}));
  own.era = 2;
  EXPECT_FALSE(Replaces(own, {"dr", "p", kOther}));
}

}  // namespace
}  // namespace harbor
