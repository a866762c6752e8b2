#include "cluster/members/records/user_rules.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr ClusterId kFounder{7};
const UserAccount kOfFile{"leaked", 2};

using Words = std::vector<std::string>;

Settings InEra(uint64_t era) {
  return {.id = kFounder, .followed = {kFounder, era}, .level = FormatLevel::kContinuity};
}

std::string PasswordAfterMerging(const Settings& one, const Settings& other) {
  UserRecords here = UsersOf(one);
  UserRecords there = UsersOf(other);
  Merge(here, UsersOf(other));
  Merge(there, UsersOf(one));
  EXPECT_EQ(here, there);
  const UserAccounts accounts = AccountsInForce({{"app", {"of the file"}}}, here);
  return accounts.contains("app") ? accounts.at("app").password_hash : "removed";
}

TEST(UserRules, ARecordOverridesTheFileAndALaterOneOverridesThat) {
  Settings primary = InEra(1);
  EXPECT_EQ(PasswordAfterMerging(primary, primary), "of the file");
  RecordUser(primary, "app", UserAccount{"first"});
  Settings standby = primary;
  RecordUser(standby, "app", std::nullopt);
  EXPECT_EQ(PasswordAfterMerging(primary, standby), "removed");
}

TEST(UserRules, ANewPrimaryOverridesAllThatTheOldOneChangedUnheard) {
  Settings old = InEra(1);
  Settings promoted = InEra(2);
  promoted.id = ClusterId{8};
  for (const char* password : {"one", "two", "three"}) {
    RecordUser(old, "app", UserAccount{password});
  }
  RecordUser(promoted, "app", std::nullopt);
  EXPECT_EQ(PasswordAfterMerging(old, promoted), "removed");

  old.users = promoted.users;
  RecordUser(old, "app", UserAccount{"knowing of that"});
  EXPECT_EQ(PasswordAfterMerging(old, promoted), "knowing of that");
}

// A first primary, which follows no reign, and its standby, whose id is the parameter.
class UserRulesInACut : public testing::TestWithParam<uint64_t> {
 protected:
  void Share(const std::string& password) {
    Record(primary_, UserAccount{password});
    standby_.users = primary_.users;
  }
  static void Record(Settings& site, const std::optional<UserAccount>& account) {
    RecordUser(site, "app", account, kOfFile);
  }
  void ChangeOnlyFlags(Settings& site) {
    for (const bool confirms : {true, false, true}) {
      Record(site, UserAccount{.password_hash = "leaked", .confirms = confirms});
    }
  }
  std::string Healed() const { return PasswordAfterMerging(primary_, standby_); }
  UserRecord Merged() const {
    UserRecords all = UsersOf(primary_);
    Merge(all, UsersOf(standby_));
    EXPECT_NE(Healed(), "");
    return all.at("app");
  }

  Settings primary_{
      .id = kFounder, .role = Role::kPrimary, .era = 1, .level = FormatLevel::kContinuity};
  Settings standby_{.id = ClusterId{GetParam()},
                    .role = Role::kStandby,
                    .followed = {kFounder, 1},
                    .level = FormatLevel::kContinuity};
};

TEST_P(UserRulesInACut, TheStandbysFlagsUndoNoNewPasswordOrRemoval) {
  Share("leaked");
  ChangeOnlyFlags(standby_);
  Record(primary_, UserAccount{"new"});
  EXPECT_EQ(Healed(), "new");
  Record(primary_, std::nullopt);
  EXPECT_EQ(Healed(), "removed");
}

TEST_P(UserRulesInACut, ThePrimarysFlagsUndoNoNewPassword) {
  Share("leaked");
  ChangeOnlyFlags(primary_);
  Record(standby_, UserAccount{"new"});
  EXPECT_EQ(Healed(), "new");
}

TEST_P(UserRulesInACut, NewPasswordsUndoNoRemovalUntilItIsKnown) {
  Share("leaked");
  for (const char* password : {"one", "two", "three"}) {
    Record(primary_, UserAccount{password});
  }
  Record(standby_, std::nullopt);
  EXPECT_EQ(Healed(), "removed");
  primary_.users = standby_.users;
  Record(primary_, UserAccount{"added again"});
  EXPECT_EQ(Healed(), "added again");
}

TEST_P(UserRulesInACut, ThePrimaryWinsAmongEqualChanges) {
  ChangeOnlyFlags(standby_);
  Record(primary_, UserAccount{"new"});
  EXPECT_EQ(Healed(), "new");
}

TEST_P(UserRulesInACut, ChangesOfDifferentFieldsAllStand) {
  Record(primary_, kOfFile);
  standby_.users = primary_.users;
  Record(standby_, UserAccount{"leaked", 1});
  Record(primary_, UserAccount{"new", 2, true});
  EXPECT_EQ(AccountIn(Merged()), (UserAccount{"new", 1, true}));
  EXPECT_EQ(ContestedFields(Merged()), Words{});
}

TEST_P(UserRulesInACut, WhatAFirstRecordTakesFromTheFileUndoesNothing) {
  Record(standby_, UserAccount{"new", 3});
  Record(primary_, UserAccount{"leaked", 2, true});
  EXPECT_EQ(AccountIn(Merged()), (UserAccount{"new", 3, true}));
  EXPECT_EQ(ContestedFields(Merged()), Words{});
}

TEST_P(UserRulesInACut, TheCautiousRivalWinsAndTheOtherIsNamedUntilTheNextCommand) {
  Record(primary_, kOfFile);
  standby_.users = primary_.users;
  Record(standby_, UserAccount{"second", 1, true});
  Record(primary_, UserAccount{"first", 1});
  Record(primary_, UserAccount{"first", 3, true, false, true});
  const UserRecord made = UsersOf(primary_).at("app");
  const UserRecord merged = Merged();
  EXPECT_EQ(AccountIn(merged), (UserAccount{"first", 1, true}));
  EXPECT_EQ(ContestedFields(merged), (Words{"password", "access", "confirming"}));
  EXPECT_FALSE(StillHolds({}, made, merged));

  primary_.users = UserRecords{{"app", merged}};
  Record(primary_, UserAccount{"first", 3, true});
  EXPECT_EQ(AccountIn(Merged()), (UserAccount{"first", 3, true}));
  EXPECT_EQ(ContestedFields(Merged()), Words{});
}

TEST_P(UserRulesInACut, ANewPrimarysChangeUndoesNoRemovalThatItHasNotHeardOf) {
  Share("leaked");
  Record(primary_, std::nullopt);
  EXPECT_EQ(ContestedFields(Merged()), Words{});
  standby_.role = Role::kPrimary;
  standby_.followed.era = standby_.era = 2;
  Record(standby_, UserAccount{"leaked", 0, true});
  EXPECT_EQ(Healed(), "removed");
  EXPECT_EQ(ContestedFields(Merged()), Words{"removal"});
}

TEST_P(UserRulesInACut, AChangeAfterARecoveryReplacesOneThatItForgot) {
  Share("leaked");
  const auto bound = primary_.users;
  Record(primary_, UserAccount{"forgotten"});
  Record(primary_, UserAccount{"forgotten too"});
  standby_.users = std::exchange(primary_.users, bound);
  ++primary_.generation;
  Record(primary_, UserAccount{"new"});
  EXPECT_EQ(Healed(), "new");
}

INSTANTIATE_TEST_SUITE_P(WhicheverIdIsGreater, UserRulesInACut, testing::Values(1, 9));

void Swap(Settings& one, Settings& other) {
  UserRecords all = UsersOf(one);
  Merge(all, UsersOf(other));
  one.users = other.users = all;
}

std::array<Settings, 3> PrimaryAndTwoStandbys() {
  std::array sites{InEra(1), InEra(1), InEra(1)};
  sites[0].role = Role::kPrimary;
  sites[1].role = sites[2].role = Role::kStandby;
  sites[1].id = ClusterId{8};
  sites[2].id = ClusterId{9};
  return sites;
}

// As `harbor user set` with no option does.
void Settle(Settings& site) { RecordUser(site, "app", AccountIn(UsersOf(site).at("app"))); }

TEST(UserRules, ARemovalThatSettlesARivalBeatsAnAdditionThatItHasNotHeardOf) {
  auto [primary, standby, third] = PrimaryAndTwoStandbys();
  RecordUser(primary, "app", UserAccount{"rival"});
  RecordUser(standby, "app", std::nullopt);
  Swap(standby, third);
  RecordUser(standby, "app", UserAccount{"added again"});
  Swap(primary, third);
  RecordUser(primary, "app", std::nullopt);
  EXPECT_EQ(PasswordAfterMerging(primary, standby), "removed");

  const UserRecords settled = UsersOf(primary);
  RecordUser(primary, "app", std::nullopt);
  EXPECT_EQ(UsersOf(primary), settled);

  // Here the rival wins, so each of the two passwords has been dropped somewhere.
  Swap(standby, third);
  Settle(third);
  EXPECT_EQ(PasswordAfterMerging(primary, third), "removed");
}

TEST(UserRules, TwoSitesThatSettleTheRivalsOfThreeLeaveAValue) {
  auto [primary, standby, third] = PrimaryAndTwoStandbys();
  RecordUser(primary, "app", UserAccount{"first"});
  RecordUser(standby, "app", UserAccount{"second"});
  Swap(primary, third);
  Swap(primary, standby);
  Settle(standby);
  RecordUser(third, "app", UserAccount{"later"});
  Swap(primary, third);
  Settle(third);
  EXPECT_EQ(PasswordAfterMerging(standby, third), "second");
  Swap(standby, third);
  EXPECT_EQ(ContestedFields(UsersOf(third).at("app")), Words{});
}

TEST(UserRules, ALoserThatWasSeenStillBeatsALessCautiousRivalWhichIsThenNamed) {
  auto [primary, standby, third] = PrimaryAndTwoStandbys();
  RecordUser(primary, "app", UserAccount{"same", 1, true});
  RecordUser(standby, "app", UserAccount{"same", 2, true});
  Swap(primary, third);
  Swap(primary, standby);
  Settle(standby);
  RecordUser(third, "app", UserAccount{"same", 3, false});
  Swap(standby, third);
  EXPECT_EQ(AccountIn(UsersOf(third).at("app")), (UserAccount{"same", 2, true}));
  EXPECT_EQ(ContestedFields(UsersOf(third).at("app")), (Words{"access", "confirming"}));
}

TEST(UserRules, NothingIsRecordedBelowLevelFourOrWhileFrozenOrBeyondTheLimit) {
  Settings below = InEra(1);
  below.level = FormatLevel::kSafeguards;
  EXPECT_THROW(RecordUser(below, "app", UserAccount{}), Error);
  Settings deposed = InEra(1);
  deposed.role = Role::kDeposed;
  EXPECT_THROW(RecordUser(deposed, "app", UserAccount{}), Error);

  Settings full = InEra(1);
  for (size_t i = 0; i < kMostUserRecords; ++i) {
    RecordUser(full, std::to_string(i), UserAccount{});
  }
  EXPECT_THROW(RecordUser(full, "app", UserAccount{}), Error);
  RecordUser(full, "0", UserAccount{"new"});
  RecordUser(full, "app", std::nullopt);
}

TEST(UserRules, ANodeGoesBackOnlyWithARecovery) {
  Settings backup = InEra(1);
  RecordUser(backup, "app", UserAccount{"leaked"});
  Settings latest = backup;
  RecordUser(latest, "app", std::nullopt);
  ObeyedUsers obeyed;
  obeyed.Follow(latest);
  obeyed.Follow(backup);
  EXPECT_EQ(obeyed.records, UsersOf(latest));
  ++backup.generation;
  obeyed.Follow(backup);
  obeyed.Follow(latest);
  EXPECT_EQ(obeyed.records, UsersOf(backup));
}

}  // namespace
}  // namespace harbor
