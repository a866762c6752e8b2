// All of a peer's nodes are replaced while the link is cut.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

void ReplaceBehindACut(Scenario& scenario, Site& site) {
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  for (size_t i = 0; i < site.plan().nodes; ++i) {
    site.Destroy(site.nodes()[i]);
    site.ReplaceGoneNodes();
    scenario.RunFor(10s);
    AwaitRepaired(scenario, site);
  }
  scenario.world().fabric().Heal();
}

TEST(ReplacedPeer, IsShippedToAgainEvenIfItHasNoPeerItself) {
  for (const bool ships_back : {true, false}) {
    Plan plan = MakePlan();
    if (!ships_back) plan.sites[1].ships_to.clear();
    Scenario scenario(plan);
    ReplaceBehindACut(scenario, scenario.dr());
    const Position last = scenario.Write();
    scenario.RunFor(60s);
    EXPECT_GE(scenario.Watermark(), last);
  }
}

TEST(ReplacedPeer, ThatIsThePrimaryIsFoundByItsStandby) {
  Scenario scenario;
  ReplaceBehindACut(scenario, scenario.primary());
  const Position last = scenario.Write();
  scenario.RunFor(60s);
  // Until then the standby could trim nothing.
  EXPECT_GE(scenario.Status(scenario.dr()).peers["primary"].watermark, last);
}

// The primary tells only its peers where it is, and in a ring the last site is none of those.
TEST(OpenBug, TheLastSiteOfARingLosesAReplacedPrimary) {
  Scenario scenario(MakePlan(Topology::kRing));
  scenario.RunFor(5s);
  scenario.world().fabric().Cut("primary", "far");
  ReplaceBehindACut(scenario, scenario.primary());
  const Position last = scenario.Write();
  scenario.RunFor(60s);
  const auto watermark = scenario.Status(scenario.sites().back()).peers["primary"].watermark;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(watermark, last), "watermark");
}

}  // namespace
}  // namespace harbor::simulate
