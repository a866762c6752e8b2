// Sites that began below the floor of the newest release, which raises them as it starts.

#include <gtest/gtest.h>

#include "cli/operate/recover.h"
#include "cluster/members/placement/landing_streams.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/storage_audit.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

constexpr FormatLevel kFloor = FloorOf(FormatLevel::kNewest);

Plan BelowFloor(Plan plan) {
  plan.ceiling = kBelowFloor;
  return plan;
}

FormatLevel LevelOf(Site& site) { return site.view().settings.level; }

struct OldSites : Scenario {
  explicit OldSites(Topology topology = Topology::kAlone)
      : Scenario(BelowFloor(MakePlan(topology))), last(Write(3)) {}

  FormatLevel LevelOfLog(Site& site, LogId log = kLog) {
    AwaitAnswer(*this, site, log, Request::kReadAll);
    return site.Owner(log)->Find(log)->settings().level;
  }
  static harbor::Site NewestCommand(Site& site) {
    return {site.name(), site.admin().network(), site.admin().meta()};
  }

  Position last;
  Operator user{*this};
};

TEST(Floor, ANodeExitsWhileAnEarlierReleaseRuns) {
  for (const FormatLevel ceiling : {kBelowFloor, kFloor}) {
    OldSites alone;
    Site& site = alone.primary();
    Install(site, ceiling);
    for (Node& node : site.nodes()) {
      site.Boot(node);
      alone.RunFor(1s);
    }
    Node& node = site.nodes().front();
    Install(site, FormatLevel::kNewest);
    site.Boot(node);
    alone.RunFor(5s);
    EXPECT_FALSE(node.machine.running());
    EXPECT_EQ(LevelOf(site), kBelowFloor);
    EXPECT_GT(alone.Write(), alone.last);
  }
}

TEST(Floor, OneStopRaisesTheSiteAndAllItsLogs) {
  OldSites pair(Topology::kPair);
  pair.clients().Start(10ms);
  for (Site* site : {&pair.dr(), &pair.primary()}) {
    pair.RunFor(2s);
    StopAndUpgrade(*site);
    EXPECT_EQ(pair.LevelOfLog(*site), kFloor);
    pair.AwaitWatermark(pair.Write());
    pair.RunFor(5s);
    EXPECT_EQ(LevelOf(*site), kFloor);
    for (const LogId log : AllLogs(site->view())) {
      EXPECT_EQ(pair.Attempt(ReadDirectory(*site, log))->state.settings.level, kFloor) << Raw(log);
    }
  }
  *pair.Attempt(Finalize(pair.dr()));
  *pair.Attempt(Finalize(pair.primary()));
  pair.Finish();
}

TEST(Floor, HoldsForALogThatOpensOnlyForReads) {
  OldSites pair(Topology::kPair);
  Site& dr = pair.dr();
  pair.AwaitWatermark(pair.last);
  pair.RunFor(5s);
  pair.world().fabric().Cut("primary", "dr");
  for (size_t up = dr.nodes().size(); up >= dr.plan().code.width(); --up) {
    dr.nodes()[up - 1].machine.Crash();
    pair.RunFor(10s);
  }
  Install(dr, FormatLevel::kNewest);
  std::vector<Node*> running;
  for (Node& node : dr.nodes()) {
    if (node.machine.running()) running.push_back(&node);
  }
  for (Node* node : running) {
    dr.Boot(*node);
  }
  EXPECT_EQ(pair.LevelOfLog(dr), kFloor);
  EXPECT_FALSE(pair.Status(dr).writable);
}

TEST(Floor, AnEarlierOwnerThatWasSilentStopsWhenItWakes) {
  OldSites alone;
  Site& site = alone.primary();
  Node& old = alone.Owner(site);
  old.machine.Pause();
  Install(site, FormatLevel::kNewest);
  for (Node& node : site.nodes()) {
    if (&node != &old) site.Boot(node);
  }
  alone.RunFor(10s);
  EXPECT_EQ(alone.LevelOfLog(site), kFloor);
  old.machine.Resume();
  alone.RunFor(10s);
  EXPECT_FALSE(old.machine.running());
  alone.Finish();
}

TEST(Floor, RecoverRaisesTheLevelOnceNoEarlierReleaseRuns) {
  OldSites alone;
  Site& site = alone.primary();
  site.etcd().Wipe();
  alone.RunFor(5s);
  harbor::Site command = OldSites::NewestCommand(site);
  const Settings initial = site.OptionsFor(site.nodes().front()).initial;
  const auto recover = [&] { return Recover(command, initial, ListedNodes(site), false); };
  EXPECT_TRUE(FailedWith(alone.Attempt(recover()), Fault::kRefused, "runs an earlier release"));
  StopAndUpgrade(site);
  alone.RunFor(2s);
  *alone.Attempt(recover());
  EXPECT_EQ(LevelOf(site), kFloor);
  EXPECT_EQ(alone.LevelOfLog(site), kFloor);
  alone.Finish();
}

TEST(Floor, DoesNotHideThatEtcdIsOlderThanTheLogs) {
  OldSites alone;
  Site& site = alone.primary();
  alone.RunFor(5s);
  const auto restore = site.etcd().Backup();
  site.ChangeSettings([](Settings& settings) { settings.history = HistoryPolicy{1000}; });
  alone.RunFor(200ms);
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
  restore();
  StopAndUpgrade(site);
  alone.RunFor(20s);
  EXPECT_EQ(site.Owner(Scenario::kLog), nullptr);
  alone.user.Complete("recover", [&] { return alone.user.Recover(site, ListedNodes(site), true); });
  EXPECT_EQ(site.view().settings.KeptHistory().keep_ms, 1000);
  alone.Finish();
}

TEST(Floor, ARunningNodeRaisesALevelThatHasFallenBelowIt) {
  OldSites alone;
  Site& site = alone.primary();
  StopAndUpgrade(site);
  alone.Write();
  site.ChangeSettings([](Settings& settings) { settings.level = kBelowFloor; });
  alone.RunFor(5s);
  EXPECT_EQ(LevelOf(site), kFloor);
  alone.Finish();
}

TEST(Floor, HoldsForABranchFromBeforeTheUpgrade) {
  OldSites pair(Topology::kPair);
  pair.AwaitWatermark(pair.last);
  Console console(pair.dr());
  const Branch branch = *pair.Attempt(pair.drills().Create(pair.dr(), console, "drill"));
  StopAndUpgrade(pair.dr());
  EXPECT_EQ(pair.LevelOfLog(pair.dr(), branch.LogFor(Scenario::kLog)), kFloor);
  pair.drills().Finish();
}

TEST(Floor, NothingIsShippedToASiteBelowIt) {
  OldSites pair(Topology::kPair);
  pair.AwaitWatermark(pair.last);
  StopAndUpgrade(pair.primary());
  const Position written = pair.Write();
  pair.RunFor(5s);
  EXPECT_LT(pair.Status(pair.dr()).last, written);
  EXPECT_EQ(pair.Status(pair.primary()).peers.at("dr").obstacle, Obstacle::kLowerLevel);
  StopAndUpgrade(pair.dr());
  pair.AwaitWatermark(written);
  pair.Finish();
}

// Each change of roles begins by reading both sites.
TEST(Floor, NoCommandWorksOnASiteBelowIt) {
  OldSites alone;
  harbor::Site command = OldSites::NewestCommand(alone.primary());
  EXPECT_TRUE(FailedWith(alone.Attempt(command.Refresh()), Fault::kRefused, "stop all its nodes"));
}

}  // namespace
}  // namespace harbor::simulate
