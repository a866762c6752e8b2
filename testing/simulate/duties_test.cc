#include "cli/operate/duties.h"

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "testing/simulate/scenario.h"

namespace harbor::simulate {
namespace {

Task<> Drain(Site& site, const Node& node) {
  harbor::Site console(site.name(), site.admin().network(), site.admin().meta());
  co_await BeginDrain(console, node.name());
}

TEST(Duties, OfTwoDrainsThatLeaveTooFewNodesOneIsRefused) {
  Scenario scenario(QuietSite({1, 2}, 4));
  Site& site = scenario.primary();
  scenario.Write();
  // Each time they overlap in another way.
  for (int round = 0; round < 20; ++round) {
    Scope commands;
    const Future<> one = Start(commands, Drain(site, site.nodes()[0]));
    const Future<> other = Start(commands, Drain(site, site.nodes()[1]));
    const bool one_began = scenario.Attempt(one.Get()).ok();
    ASSERT_NE(one_began, scenario.Attempt(other.Get()).ok());
    site.SetDuty(site.nodes()[one_began ? 0 : 1], Duty::kServing);
  }
}

}  // namespace
}  // namespace harbor::simulate
