// A node's blocks were placed by its failure domain, so they cannot follow it into another.

#include <gtest/gtest.h>

#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

class ChangeOfDomain : public testing::Test {
 protected:
  ChangeOfDomain() {
    scenario.Write(10);
    scenario.RunFor(5s);
  }

  void StartIn(const std::string& domain) {
    site.SetDomain(node, domain);
    site.Boot(node);
    scenario.RunFor(5s);
  }
  std::string Recorded() { return site.view().Find(node.id())->domain; }

  Scenario scenario{MakePlan(Topology::kAlone)};
  Site& site = scenario.primary();
  Node& node = scenario.Owner(site);
  const std::string own = site.DomainOf(node);
  const std::string other = site.DomainOf(site.nodes()[&node == &site.nodes()[0] ? 1 : 0]);
};

TEST_F(ChangeOfDomain, IsRefusedWhileTheNodeHasBlocks) {
  StartIn(other);
  EXPECT_FALSE(node.machine.running());
  EXPECT_EQ(Recorded(), own);
  StartIn(own);
  scenario.Finish();
}

TEST_F(ChangeOfDomain, IsAllowedWithAnEmptyFolder) {
  node.machine.LosePower();
  node.machine.drive().Wipe();
  StartIn(other);
  EXPECT_EQ(Recorded(), other);
  scenario.Finish();
}

TEST_F(ChangeOfDomain, IsAllowedIfTheNodeIsAloneThere) {
  StartIn("a-new-host");
  EXPECT_EQ(Recorded(), "a-new-host");
  scenario.Finish();
}

TEST_F(ChangeOfDomain, DoesNotSlipInByARecover) {
  site.etcd().Wipe();
  StartIn(other);
  Operator user(scenario);
  user.Complete("recover", [&] { return user.Recover(site, ListedNodes(site), /*force=*/true); });
  scenario.RunFor(10s);
  EXPECT_EQ(Recorded(), own);
  EXPECT_FALSE(node.machine.running());
}

}  // namespace
}  // namespace harbor::simulate
