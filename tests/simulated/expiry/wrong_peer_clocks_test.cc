// A site boots beside a peer whose clocks are wrong.

#include <gtest/gtest.h>

#include "testkit/simulator/clocks_fixture.h"

namespace harbor::simulate {
namespace {

TEST(StandbyThatIsAhead, ExpiresNothingThoughTheRightOneHasStopped) {
  Clocks clocks(TwoLogs(Topology::kFanOut));
  Site& site = clocks.primary();
  clocks.SetFor(site, "lease", 1h);
  for (Site& each : clocks.sites()) {
    clocks.Stop(each, /*new_boot=*/true);
  }
  clocks.Skew(site, 2h);
  clocks.Skew(clocks.dr(), 2h);
  std::ranges::for_each(clocks.sites(), &Site::BootStopped);
  clocks.RunFor(20s);
  clocks.Stop(clocks.site("far"), /*new_boot=*/false);
  for (Node& node : site.nodes()) {
    clocks.Stop(node, /*new_boot=*/false);
    site.Boot(node);
    clocks.RunFor(4s);
  }
  clocks.RunFor(kNtpWait);
  EXPECT_TRUE(clocks.Keeps(site, "lease"));
}

TEST(StandbyThatIsAhead, MeasuresTheOutageRightlyBeforeARightOneAnswers) {
  Clocks clocks(TwoLogs(Topology::kFanOut));
  Site& site = clocks.primary();
  clocks.SetFor(site, "lease", 1h);
  clocks.Skew(clocks.dr(), 2h);
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(kNtpWait + 3s);
  // Had the wrong standby answered last, the boot would count as a correction.
  clocks.world().fabric().Cut("primary", "dr");
  clocks.RunFor(3s);
  clocks.Stop(site, /*new_boot=*/true);
  clocks.world().fabric().Heal();
  clocks.world().fabric().Cut("primary", "far");
  clocks.Skew(site, 2h);
  site.BootStopped();
  clocks.RunFor(15s);
  clocks.world().fabric().Heal();
  clocks.RunFor(kNtpWait);
  EXPECT_TRUE(clocks.Has(site, "lease"));
}

}  // namespace
}  // namespace harbor::simulate
