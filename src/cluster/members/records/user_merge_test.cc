// Random stories of sites that change one user, settle its rivals, and hear of each other late.

#include <gtest/gtest.h>

#include <random>

#include "cluster/members/records/user_rules.h"

namespace harbor {
namespace {

constexpr uint32_t kStories = 3000;
constexpr int kSteps = 30;

UserRecords Merged(UserRecords one, const UserRecords& other) {
  Merge(one, other);
  return one;
}

std::optional<UserAccount> AccountAmong(const UserRecords& records) {
  return records.contains("app") ? AccountIn(records.at("app")) : std::nullopt;
}

bool LacksAValue(const UserRecords& records) {
  if (!records.contains("app")) return false;
  const auto is_empty = [](const UserRecord::Field& field) {
    return std::ranges::none_of(field, [](const auto& of) { return of.second.value.has_value(); });
  };
  // A removal has only the first field.
  const std::vector<UserRecord::Field>& fields = records.at("app").fields;
  return AccountAmong(records) ? std::ranges::any_of(fields, is_empty) : is_empty(fields.at(0));
}

class Story {
 public:
  Story(size_t sites, uint32_t seed) : random_(seed) {
    for (size_t i = 0; i < sites; ++i) {
      sites_.push_back({.id = ClusterId{i + 1},
                        .role = i == 0 ? Role::kPrimary : Role::kStandby,
                        .era = 1,
                        .level = FormatLevel::kContinuity});
    }
  }

  void Step() {
    Settings& site = sites_[Draw(sites_.size())];
    const size_t choice = Draw(40);
    if (choice < 14) {
      site.users = Merged(UsersOf(site), UsersOf(sites_[Draw(sites_.size())]));
    } else if (choice < 18) {
      site.users = Merged(UsersOf(site), AnyState());
    } else if (choice < 28) {
      Change(site);
    } else if (choice < 38) {
      Settle(site);
    } else if (choice < 39) {
      RecordUser(site, "app", std::nullopt);
    } else {
      site.role = Role::kPrimary;
      site.era = ++era_;
    }
    states_.push_back(UsersOf(site));
  }

  void CheckLaws() {
    const UserRecords& a = states_.back();
    const UserRecords& b = AnyState();
    const UserRecords& c = AnyState();
    const UserRecords both = Merged(a, b);
    EXPECT_EQ(both, Merged(b, a));
    EXPECT_EQ(Merged(both, c), Merged(a, Merged(b, c)));
    EXPECT_EQ(Merged(a, a), a);
    EXPECT_EQ(Merged(both, b), both);
    EXPECT_FALSE(LacksAValue(Merged(both, c)));
    for (const Settings& site : sites_) {
      EXPECT_FALSE(LacksAValue(Merged(a, UsersOf(site))));
    }
  }

  int settled() const { return settled_; }

 private:
  size_t Draw(size_t bound) { return random_() % bound; }
  const UserRecords& AnyState() { return states_[Draw(states_.size())]; }

  void Change(Settings& site) {
    UserAccount account = AccountAmong(UsersOf(site)).value_or(UserAccount{"first", 1});
    if (Draw(2) == 0) account.password_hash = std::to_string(Draw(100));
    if (Draw(2) == 0) account.access = 1 + Draw(3);
    if (Draw(2) == 0) account.confirms = !account.confirms;
    if (Draw(2) == 0) account.follows = !account.follows;
    RecordUser(site, "app", account);
    EXPECT_EQ(AccountAmong(UsersOf(site)), account);
    EXPECT_TRUE(ContestedFields(UsersOf(site).at("app")).empty());
  }

  // It ends the warning, and changes the user nowhere, whatever else is heard.
  void Settle(Settings& site) {
    const UserRecords before = UsersOf(site);
    if (!AccountAmong(before)) return;
    settled_ += ContestedFields(before.at("app")).empty() ? 0 : 1;
    RecordUser(site, "app", AccountAmong(before));
    EXPECT_TRUE(ContestedFields(UsersOf(site).at("app")).empty());
    EXPECT_EQ(Merged(before, UsersOf(site)), UsersOf(site));
    for (const Settings& other : sites_) {
      if (&other == &site) continue;
      EXPECT_EQ(AccountAmong(Merged(UsersOf(site), UsersOf(other))),
                AccountAmong(Merged(before, UsersOf(other))));
    }
  }

  std::mt19937 random_;
  std::vector<Settings> sites_;
  std::vector<UserRecords> states_{{}};  // All that any site has had. A message may be any of them.
  uint64_t era_ = 1;
  int settled_ = 0;
};

class UserMerge : public testing::TestWithParam<size_t> {};

TEST_P(UserMerge, IsCommutativeAssociativeAndIdempotentAndLeavesNoFieldEmpty) {
  int settled = 0;
  for (uint32_t seed = 0; seed < kStories; ++seed) {
    Story story(GetParam(), seed);
    for (int step = 0; step < kSteps; ++step) {
      story.Step();
      story.CheckLaws();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    settled += story.settled();
  }
  EXPECT_GT(settled, kStories / 2);
}

INSTANTIATE_TEST_SUITE_P(Sites, UserMerge, testing::Values(3, 4));

}  // namespace
}  // namespace harbor
