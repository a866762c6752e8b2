#include "cluster/members/records/user_rules.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr ClusterId kFounder{7};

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
  RecordUser(primary, "app", UserAccount{"first"}, 9);
  Settings standby = primary;
  RecordUser(standby, "app", std::nullopt, 1);
  EXPECT_EQ(PasswordAfterMerging(primary, standby), "removed");
}

TEST(UserRules, ANewPrimaryOverridesAllThatTheOldOneChangedUnheard) {
  Settings old = InEra(1);
  Settings promoted = InEra(2);
  for (const char* password : {"one", "two", "three"}) {
    RecordUser(old, "app", UserAccount{password}, 9);
  }
  RecordUser(promoted, "app", std::nullopt, 1);
  EXPECT_EQ(PasswordAfterMerging(old, promoted), "removed");

  old.users = promoted.users;
  RecordUser(old, "app", UserAccount{"knowing of that"}, 1);
  EXPECT_EQ(PasswordAfterMerging(old, promoted), "knowing of that");
}

// A first primary, which follows no reign, and its standby, whose ids are the parameter.
class UserRulesInACut : public testing::TestWithParam<uint64_t> {
 protected:
  void Share(const std::string& password) {
    Record(primary_, UserAccount{password});
    standby_.users = primary_.users;
  }
  void Record(Settings& site, std::optional<UserAccount> account) {
    RecordUser(site, "app", std::move(account), &site == &primary_ ? 5 : GetParam());
  }
  void ChangeOnlyFlags(Settings& site) {
    for (const bool confirms : {true, false, true}) {
      Record(site, UserAccount{.password_hash = "leaked", .confirms = confirms});
    }
  }
  std::string Healed() const { return PasswordAfterMerging(primary_, standby_); }

  Settings primary_{
      .id = kFounder, .role = Role::kPrimary, .era = 1, .level = FormatLevel::kContinuity};
  Settings standby_{.id = ClusterId{8},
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
  ChangeOnlyFlags(standby_);  // Of a user of the file, whose first record counts as a password.
  Record(primary_, UserAccount{"new"});
  EXPECT_EQ(Healed(), "new");
}

INSTANTIATE_TEST_SUITE_P(WhicheverIdIsGreater, UserRulesInACut, testing::Values(1, 9));

TEST(UserRules, NothingIsRecordedBelowLevelFourOrWhileFrozenOrBeyondTheLimit) {
  Settings below = InEra(1);
  below.level = FormatLevel::kSafeguards;
  EXPECT_THROW(RecordUser(below, "app", UserAccount{}, 1), Error);
  Settings deposed = InEra(1);
  deposed.role = Role::kDeposed;
  EXPECT_THROW(RecordUser(deposed, "app", UserAccount{}, 1), Error);

  Settings full = InEra(1);
  for (size_t i = 0; i < kMostUserRecords; ++i) {
    RecordUser(full, std::to_string(i), UserAccount{}, 1);
  }
  EXPECT_THROW(RecordUser(full, "app", UserAccount{}, 1), Error);
  RecordUser(full, "0", UserAccount{"new"}, 1);
  RecordUser(full, "app", std::nullopt, 1);
}

TEST(UserRules, ANodeGoesBackOnlyWithARecovery) {
  Settings backup = InEra(1);
  RecordUser(backup, "app", UserAccount{"leaked"}, 1);
  Settings latest = backup;
  RecordUser(latest, "app", std::nullopt, 1);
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
