// A second primary has the name of one that is still shipping to DR.

#include <gtest/gtest.h>

#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

class SecondPrimary : public Scenario {
 public:
  explicit SecondPrimary(const std::string& name) : Scenario(Apart()) {
    AwaitWatermark(Write());
    Owner(second());
    world().fabric().namesakes = {{"far", name}};
    second().ledger(kLog).Fork(second().view().OwnerOf(kLog).epoch, 0);
    second().ChangeSettings([&](Settings& settings) {
      settings.name = name;
      settings.role = Role::kPrimary;
      settings.era = 1;
    });
  }

  Site& second() { return site("far"); }
  Role RoleAfterAWhile() {
    RunFor(10s);
    AwaitWatermark(Write());
    return second().view().settings.role.shown();
  }

 private:
  static Plan Apart() {
    Plan plan = MakePlan(Topology::kChain);
    plan.sites[1].ships_to.clear();
    return plan;
  }
};

// It may be that primary, rebuilt while its old machines run on, and would answer nil for its keys.
TEST(Namesake, WhoseFileNamesThatPeerStops) {
  for (const std::string name : {"primary", "other"}) {
    SecondPrimary sites(name);
    sites.second().ChangeSettings(
        [&](Settings& settings) { settings.peers = {sites.second().PeerFor("dr")}; });
    EXPECT_EQ(sites.RoleAfterAWhile(), name == "other" ? Role::kPrimary : Role::kDeposed);
  }
}

TEST(Namesake, IsRefusedThatPeerAndGoesOn) {
  SecondPrimary sites("primary");
  Operator user(sites);
  const Result<> added = sites.Attempt(user.AddPeer(sites.second(), sites.second().PeerFor("dr")));
  ASSERT_TRUE(added.Is(Fault::kRefused));
  EXPECT_STREQ(added.error().what(), "peer dr holds other data, which is never overwritten");
  EXPECT_EQ(sites.RoleAfterAWhile(), Role::kPrimary);
}

}  // namespace
}  // namespace harbor::simulate
