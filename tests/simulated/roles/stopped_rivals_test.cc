// Two standbys were promoted, and have stopped each other. Either may have confirmed writes.

#include <gtest/gtest.h>

#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/crowd.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

// The first primary hears from only one of them that it is awaited.
bool FirstPrimaryNeedsForce(FormatLevel level) {
  Plan plan = MakePlan(Topology::kFanOut);
  plan.ceiling = level;
  Scenario scenario(plan);
  Crowd crowd(scenario);
  sim::Fabric& fabric = scenario.world().fabric();
  scenario.RunFor(5s);
  for (const auto& [one, other] : {std::pair("primary", "dr"), {"primary", "far"}, {"dr", "far"}}) {
    fabric.Cut(one, other);
  }
  Clocks::Stop(scenario.dr(), /*new_boot=*/true);
  Clocks::Skew(scenario.dr(), 10min);
  scenario.dr().BootStopped();
  for (const char* name : {"dr", "far"}) {
    scenario.RunFor(10s);
    *crowd.Run(crowd.Promote(scenario.site(name), /*force=*/false));
  }
  fabric.Heal();
  fabric.Cut("far", "primary");
  fabric.Cut("far", "dr");
  scenario.RunFor(10s);
  fabric.Heal();
  scenario.RunFor(15s);
  for (Site& site : scenario.sites()) {
    if (site.view().settings.TakesWrites()) throw std::logic_error("a rival has not stopped");
  }
  return crowd.Run(crowd.Promote(scenario.primary(), /*force=*/false)).Is(Fault::kRefused);
}

TEST(StoppedRivals, TheFirstPrimaryNeedsForceBeforeFinalizing) {
  EXPECT_TRUE(FirstPrimaryNeedsForce(kLevelBelow));
}

TEST(StoppedRivals, TheFirstPrimaryNeedsForce) {
  EXPECT_TRUE(FirstPrimaryNeedsForce(FormatLevel::kNewest));
}

}  // namespace
}  // namespace harbor::simulate
