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
