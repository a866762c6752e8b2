// Troubles that stop the mirror slowly or quietly.

#include <gtest/gtest.h>

#include "mirror/wire/messages.h"
#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

NodeStatus StatusOf(Node& node) {
  const auto entered = node.machine.Enter();
  return node.core->Status();
}

TEST(ReplacedStandby, IsFoundByAPrimaryThatStartsAfresh) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  Site& dr = scenario.dr();
  for (size_t old = 0; old < dr.plan().nodes; ++old) {
    dr.AddNode();
    dr.SetDuty(dr.nodes()[old], Duty::kDraining);
    scenario.RunFor(5s);
    dr.Destroy(dr.nodes()[old]);
    dr.SetDuty(dr.nodes()[old], Duty::kEvicted);
  }
  for (Node& node : scenario.primary().nodes()) {
    node.machine.Crash();
  }
  scenario.primary().BootStopped();
  const Position written = scenario.Write();
  scenario.AwaitWatermark(written);
  EXPECT_GE(scenario.Status(dr).last, written);
  scenario.Finish();
}

TEST(ReplacedPrimary, IsKnownToItsStandbyByItsNewAddresses) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  Site& primary = scenario.primary();
  for (size_t old = 0; old < primary.plan().nodes; ++old) {
    primary.AddNode();
    primary.SetDuty(primary.nodes()[old], Duty::kDraining);
  }
  scenario.RunFor(10s);
  scenario.AwaitWatermark(scenario.Write());
  Site& dr = scenario.dr();
  const auto described = scenario.world().Run(dr.CallOwner(Scenario::kLog, DescribeLog{}));
  const Address owner = primary.view().Find(scenario.Owner(primary).id())->link_address;
  EXPECT_EQ(std::ranges::count(described.origin.addresses, owner), 1);
}

TEST(UnwritableDisk, IsReportedEvenIfNothingIsSentToIt) {
  Scenario scenario(QuietSite({1, 2}, 8));
  scenario.Write();
  for (Node& node : scenario.primary().nodes()) {
    EXPECT_EQ(StatusOf(node).disk_problem, "");
    node.machine.drive().read_only = true;
  }
  scenario.RunFor(11s);
  for (Node& node : scenario.primary().nodes()) {
    EXPECT_NE(StatusOf(node).disk_problem, "");
    node.machine.drive().read_only = false;
  }
  scenario.RunFor(20s);
  for (Node& node : scenario.primary().nodes()) {
    EXPECT_EQ(StatusOf(node).disk_problem, "");
  }
  scenario.Finish();
}

TEST(StalledLog, IsReportedOnEitherSiteUntilItCommits) {
  for (const std::string name : {"primary", "dr"}) {
    Scenario scenario;
    Site& site = scenario.site(name);
    scenario.AwaitWatermark(scenario.Write());
    scenario.intercept = [&](const Scenario::Message& message) {
      return Scenario::Fate{.lost = message.from.site == name && AppendsEntries(message)};
    };
    scenario.RunFor(20s);
    EXPECT_GT(scenario.Status(site).stalled_ms, 15'000) << name;
    scenario.intercept = nullptr;
    scenario.AwaitWatermark(scenario.Write());
    scenario.RunFor(2s);
    EXPECT_EQ(scenario.Status(site).stalled_ms, 0) << name;
  }
}

TEST(StalledLog, IsReportedWithinASecondOfItsTenth) {
  Scenario scenario;
  Site& site = scenario.primary();
  scenario.Write();
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = AppendsEntries(message)};
  };
  scenario.Begin(site, scenario.Owner(site), Clients::Request::kBlindWrite);
  scenario.RunFor(9900ms);
  EXPECT_EQ(scenario.Status(site).stalled_ms, 0);
  scenario.RunFor(1200ms);
  EXPECT_GE(scenario.Status(site).stalled_ms, 10'000);
}

TEST(StalledLog, IsNotOneWithNothingToCommit) {
  Scenario cut_off;
  cut_off.AwaitWatermark(cut_off.Write());
  cut_off.world().fabric().Cut("primary", "dr");
  cut_off.RunFor(30s);
  EXPECT_EQ(cut_off.Status(cut_off.primary()).stalled_ms, 0);
  EXPECT_EQ(cut_off.Status(cut_off.dr()).stalled_ms, 0);
}

TEST(SlowSink, IsReachedThoughEachProbeTakesItSeconds) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  scenario.intercept = [](const Scenario::Message& message) {
    const bool is_late = message.method == Probe::kMethod && message.reply != nullptr;
    return Scenario::Fate{.delay = is_late ? 5s : 0s};
  };
  scenario.Owner(scenario.primary()).machine.Crash();
  const Position written = scenario.Write();
  scenario.RunFor(20s);
  EXPECT_GE(scenario.Watermark(), written);
}

}  // namespace
}  // namespace harbor::simulate
