// Releases up to 0.3.0 kept part of the role in the record of the last change.

#include <gtest/gtest.h>

#include "cli/operate/role_change.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

class EarlierRecord : public testing::Test {
 protected:
  EarlierRecord() {
    scenario_.AwaitWatermark(scenario_.Write());
    site_.ChangeSettings([](Settings& settings) { settings.role = Role::kDeposed; });
  }

  // The role after one step of this release, which stores all of it in the settings.
  RoleState RoleWith(bool going_back, uint32_t generation, Reign paused) {
    const std::tuple note(going_back, std::string("dr"), kHeirsReign, paused, Moment{});
    site_.etcd().Apply(
        {.put = {{"harbor/view/change", PackMeta(std::tuple(1, generation, note))}}});
    harbor::Site console("primary", site_.admin().network(), site_.admin().meta());
    EXPECT_TRUE(scenario_.Attempt(console.Refresh()).ok());
    RoleChange change(console);
    EXPECT_TRUE(scenario_.Attempt(change.Sign([](Settings&) {})).ok());
    return site_.view().settings.role;
  }

  static constexpr Reign kHeirsReign{ClusterId{1}, 2, 3};
  Scenario scenario_;
  Site& site_ = scenario_.primary();
};

TEST_F(EarlierRecord, OfASwitchoverIsAPauseOnlyIfNothingHasHappenedSince) {
  EXPECT_EQ(RoleWith(false, /*generation=*/1, {}).name(), "deposed");
  EXPECT_EQ(RoleWith(false, 0, /*paused=*/{ClusterId{1}, 1, 1}).name(), "deposed");
  const RoleState role = RoleWith(false, 0, {});
  ASSERT_EQ(role.name(), "pausing");
  EXPECT_EQ(role.As<roles::Pausing>()->heir, "dr");
  EXPECT_EQ(role.reserved(), kHeirsReign);
}

TEST_F(EarlierRecord, OfARejoinIsGoingBack) {
  const RoleState role = RoleWith(true, 0, {});
  EXPECT_EQ(role.name(), "going-back");
  EXPECT_EQ(role.reserved(), kHeirsReign);
}

}  // namespace
}  // namespace harbor::simulate
