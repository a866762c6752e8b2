// Sites that began with the level below, and whose nodes get a release with a higher ceiling.

#include <gtest/gtest.h>

#include "cli/operate/recover.h"
#include "cli/operate/upgrade.h"
#include "cluster/members/placement/landing_streams.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/command.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/crowd.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/storage_audit.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

constexpr FormatLevel kOld = kLevelBelow;
constexpr FormatLevel kNew = FormatLevel::kNewest;
constexpr std::string_view kRemedy = "`harbor upgrade finalize`";

Plan Below(Plan plan) {
  plan.ceiling = kOld;
  return plan;
}

FormatLevel LevelOf(Site& site) { return site.view().settings.level; }

struct Upgrading : Scenario {
  explicit Upgrading(Plan plan = MakePlan(), uint64_t seed = 1)
      : Scenario(Below(std::move(plan)), seed) {
    Write(3);
  }

  void Restart(Site& site, Node& node, FormatLevel ceiling) {
    Install(site, ceiling);
    site.Boot(node);
    Install(site, kNew);
    RunFor(1s);
  }
  void Roll(Site& site, FormatLevel ceiling = kNew) {
    for (Node& node : site.nodes()) {
      Restart(site, node, ceiling);
    }
  }
  void RollAll() {
    for (Site& site : sites()) {
      Roll(site);
    }
  }
  Result<> TryToFinalize(Site& site, bool force = false) { return Attempt(Finalize(site, force)); }
  Position Push(Site& site, LogId log = kLog) {
    AwaitAnswer(*this, site, log, Request::kBlindWrite);
    return *Attempt(PushToList(site, log));
  }
  void ExpectNoLists(Site& site, LogId log = kLog) {
    AwaitAnswer(*this, site, log, Request::kBlindWrite);
    EXPECT_TRUE(FailedWith(Attempt(PushToList(site, log)), Fault::kRefused, kRemedy));
  }
  void Recover(Site& site) {
    user.Complete("recover", [&] { return user.Recover(site, ListedNodes(site), /*force=*/true); });
  }

  Operator user{*this};
};

TEST(Levels, NodesGoForwardAndBackUntilTheSiteIsFinalized) {
  Upgrading pair;
  pair.RollAll();
  pair.ExpectNoLists(pair.primary());
  pair.Roll(pair.primary(), kOld);
  pair.AwaitWatermark(pair.Write());
  EXPECT_TRUE(FailedWith(pair.TryToFinalize(pair.primary(), /*force=*/true), Fault::kRefused,
                         "primary-4 last ran a release with ceiling 3"));
  EXPECT_TRUE(
      FailedWith(pair.TryToFinalize(pair.dr()), Fault::kRefused, "some nodes of peer primary"));
  pair.Roll(pair.primary());
  EXPECT_TRUE(FailedWith(pair.TryToFinalize(pair.primary()), Fault::kRefused, "finalize it first"));

  *pair.TryToFinalize(pair.dr());
  pair.ExpectNoLists(pair.primary());
  AwaitTrimmed(pair, pair.dr());
  *pair.TryToFinalize(pair.primary());
  pair.AwaitWatermark(pair.Push(pair.primary()));

  Node& node = pair.dr().nodes().front();
  pair.Restart(pair.dr(), node, kOld);
  EXPECT_FALSE(node.machine.running());
  EXPECT_EQ(CeilingOf(pair.dr().view()), kNew);
  pair.Finish();
}

TEST(Levels, AStandbyAsksASourceThatIsNotItsPeer) {
  Plan plan = MakePlan();
  plan.sites[1].ships_to.clear();
  Upgrading pair(std::move(plan));
  pair.AwaitWatermark(pair.Write());
  pair.Roll(pair.dr());
  EXPECT_TRUE(
      FailedWith(pair.TryToFinalize(pair.dr()), Fault::kRefused, "some nodes of peer primary"));
  pair.Roll(pair.primary());
  *pair.TryToFinalize(pair.dr());
  EXPECT_EQ(LevelOf(pair.dr()), kNew);
}

TEST(Levels, APeerThatWasRemovedBeforeTheUpgradeNeedsForce) {
  Upgrading sites(MakePlan(Topology::kFanOut));
  Crowd crowd(sites);
  sites.AwaitWatermark(sites.Write(), "far");
  *sites.Attempt(sites.user.RemovePeer(sites.primary(), "far"));
  sites.RollAll();
  for (const char* name : {"far", "dr", "primary"}) {
    *sites.TryToFinalize(sites.site(name), /*force=*/true);
  }
  sites.RunFor(10s);
  for (Node& node : sites.primary().nodes()) {
    node.machine.LosePower();
  }
  const Result<> promoted = crowd.Run(crowd.Promote(sites.site("far"), /*force=*/false));
  EXPECT_TRUE(FailedWith(promoted, Fault::kRefused, "it was removed"));
}

TEST(Levels, ANewClusterStartsAtItsCeiling) {
  Scenario scenario;
  scenario.Write();
  scenario.AwaitWatermark(*scenario.Attempt(PushToList(scenario.primary(), Scenario::kLog)));
}

TEST(Levels, AnOldNodeThatIsDownHoldsTheLevelUntilItIsEvicted) {
  Upgrading alone(MakePlan(Topology::kAlone));
  Site& site = alone.primary();
  Node& old = site.nodes().back();
  alone.Roll(site);
  alone.Restart(site, old, kOld);
  site.Destroy(old);
  alone.RunFor(10s);
  EXPECT_TRUE(FailedWith(alone.TryToFinalize(site), Fault::kRefused, old.name()));
  site.ReplaceGoneNodes();
  *alone.TryToFinalize(site);
  alone.Push(site);
  alone.Finish();
}

TEST(Levels, AnOldOwnerThatWasPausedAndEvictedStopsWhenItWakes) {
  Upgrading alone(MakePlan(Topology::kAlone));
  Site& site = alone.primary();
  Node& old = alone.Owner(site);
  old.machine.Pause();
  for (Node& node : site.nodes()) {
    if (&node != &old) alone.Restart(site, node, kNew);
  }
  EXPECT_TRUE(FailedWith(alone.TryToFinalize(site), Fault::kRefused, old.name()));
  site.SetDuty(old, Duty::kEvicted);
  *alone.TryToFinalize(site);
  alone.Push(site);
  old.machine.Resume();
  alone.RunFor(10s);
  EXPECT_FALSE(old.machine.running());
}

Task<> RunFinalize(Site& site, Command& command) { co_await FinalizeUpgrade(command.Open(site)); }

TEST(Levels, EitherAnOldNodeJoinsOrTheLevelRises) {
  for (const bool has_new_name : {false, true}) {
    std::set<FormatLevel> outcomes;
    for (size_t step = 1;; ++step) {
      Upgrading alone(MakePlan(Topology::kAlone), step);
      Site& site = alone.primary();
      alone.Roll(site);
      Command command(std::bind_front(RunFinalize, std::ref(site)), step);
      alone.RunUntil([&] { return command.suspended() || command.ended(); }, 60s);
      if (command.ended()) break;
      Install(site, kOld);
      Node& old = has_new_name ? site.AddNode() : site.nodes().front();
      alone.Restart(site, old, kOld);
      command.Resume();
      alone.Await("the command's end", [&] { return command.ended(); });
      EXPECT_EQ(CeilingOf(site.view()), LevelOf(site)) << step;
      EXPECT_EQ(old.machine.running(), LevelOf(site) == kOld) << step;
      EXPECT_EQ(command.outcome().ok(), LevelOf(site) == kNew) << step;
      outcomes.insert(LevelOf(site));
    }
    EXPECT_EQ(outcomes.size(), 2);
  }
}

TEST(Levels, AnOldNodeThatIsPausedInItsStartDoesNotJoinAfterwards) {
  std::set<FormatLevel> outcomes;
  for (Duration started{}; !outcomes.contains(kOld); started += 500us) {
    Upgrading alone(MakePlan(Topology::kAlone));
    Site& site = alone.primary();
    alone.Roll(site);
    Node& old = site.nodes().front();
    Install(site, kOld);
    site.Boot(old);
    alone.RunFor(started);
    old.machine.Pause();
    std::ignore = alone.TryToFinalize(site);
    old.machine.Resume();
    alone.RunFor(3s);
    EXPECT_EQ(CeilingOf(site.view()), LevelOf(site));
    EXPECT_EQ(old.machine.running(), LevelOf(site) == kOld);
    outcomes.insert(LevelOf(site));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(Levels, OutlastALostEtcdAndAnEarlierReleasesRecover) {
  Upgrading alone(MakePlan(Topology::kAlone));
  Site& site = alone.primary();
  alone.Roll(site);
  *alone.TryToFinalize(site);
  harbor::Site earlier(site.name(), site.admin().network(), site.admin().meta(), kOld);
  EXPECT_TRUE(FailedWith(alone.Attempt(earlier.Refresh()), Fault::kRefused, "a later release"));
  site.etcd().Wipe();
  alone.RunFor(5s);
  const Settings initial = site.OptionsFor(site.nodes().front()).initial;
  EXPECT_TRUE(FailedWith(alone.Attempt(harbor::Recover(earlier, initial, ListedNodes(site), false)),
                         Fault::kRefused, "a later release"));
  alone.Recover(site);
  EXPECT_EQ(LevelOf(site), kNew);
  alone.Push(site);
  alone.Finish();
}

TEST(Levels, AClusterThatAnEmptyNodeFoundsInALostEtcdStopsNoOldNode) {
  Upgrading alone(MakePlan(Topology::kAlone));
  Site& site = alone.primary();
  Settings stray = site.view().settings;
  stray.id = ClusterId{Raw(stray.id) + 2};
  stray.level = kNew;
  // As its watch shows them, if the new etcd's revisions have caught up.
  for (Node& node : site.nodes()) {
    const auto entered = node.machine.Enter();
    node.core->cluster().Learn({SettingsKey(), PackMeta(stray), 1'000'000});
  }
  alone.RunFor(1s);
  for (const Node& node : site.nodes()) {
    EXPECT_TRUE(node.machine.running()) << node.name();
  }
}

TEST(Levels, OutlastAnEtcdFromBeforeFinalizing) {
  Upgrading alone(MakePlan(Topology::kAlone));
  Site& site = alone.primary();
  const auto restore = site.etcd().Backup();
  alone.Roll(site);
  *alone.TryToFinalize(site);
  const Position last = alone.Push(site);
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
  restore();
  Install(site, kOld);
  site.BootStopped();
  alone.RunFor(20s);
  EXPECT_EQ(site.Owner(Scenario::kLog), nullptr);

  alone.Recover(site);
  alone.RunFor(20s);
  EXPECT_EQ(LevelOf(site), kNew);
  for (const Node& node : site.nodes()) {
    EXPECT_FALSE(node.machine.running()) << node.name();
  }
  Install(site, kNew);
  site.BootStopped();
  EXPECT_GT(alone.Push(site), last);
  alone.Finish();
}

TEST(Levels, ReachLandingStreamsThatDoNotMove) {
  Upgrading pair;
  pair.RollAll();
  for (Site* site : {&pair.dr(), &pair.primary()}) {
    *pair.TryToFinalize(*site);
    pair.RunFor(2s);
    for (const LogId log : AllLogs(site->view())) {
      EXPECT_EQ(pair.Attempt(ReadDirectory(*site, log))->state.settings.level, kNew) << Raw(log);
    }
  }
  pair.Finish();
}

// As if a restored etcd's versions had caught up, with no node the wiser.
TEST(Levels, ALogKeepsItsLevelUnderLaterSettingsWithALowerOne) {
  Upgrading alone(MakePlan(Topology::kAlone));
  Site& site = alone.primary();
  alone.Roll(site);
  *alone.TryToFinalize(site);
  alone.Push(site);
  site.ChangeSettings([](Settings& settings) { settings.level = kOld; });
  alone.RunFor(2s);
  alone.Roll(site, kOld);
  alone.RunFor(10s);
  EXPECT_EQ(site.Owner(Scenario::kLog), nullptr);
  alone.Roll(site);
  alone.Recover(site);
  EXPECT_EQ(LevelOf(site), kNew);
  alone.Finish();
}

TEST(Levels, TheLogIsKeptForAPeerAtALowerLevel) {
  Upgrading pair;
  pair.Roll(pair.primary());
  pair.clients().Start(10ms);
  pair.RunFor(3s);
  *pair.TryToFinalize(pair.primary(), /*force=*/true);
  const Position pushed = pair.Push(pair.primary());
  pair.RunFor(3s);
  pair.Checkpoint(pair.primary());
  EXPECT_LT(pair.Watermark(), pushed);
  const PeerStatus shipping = pair.Status(pair.primary()).peers.at("dr");
  EXPECT_EQ(shipping.obstacle, Obstacle::kLowerLevel);
  EXPECT_NE(shipping.problem.find(kRemedy), std::string::npos);

  pair.Roll(pair.dr());
  *pair.TryToFinalize(pair.dr());
  pair.AwaitWatermark(pushed);
  pair.Finish();
}

TEST(Levels, ASeedWaitsWhenItsSourcesLevelRises) {
  Plan plan = MakePlan();
  plan.sites[0].ships_to = plan.sites[1].ships_to = {};
  plan.every_value_bytes = 4 * kKiB;
  plan.ship_bytes_per_second = 32 * kKiB;
  plan.options.mirror.window_bytes = 16 * kKiB;
  Upgrading pair(plan);
  pair.Roll(pair.primary());
  pair.Write(100);
  AwaitTrimmed(pair, pair.primary());
  const auto add = [&] { return pair.user.AddPeer(pair.primary(), pair.primary().PeerFor("dr")); };
  pair.user.Complete("peer add", add);
  pair.RunFor(2s);
  *pair.TryToFinalize(pair.primary(), /*force=*/true);
  pair.Push(pair.primary());
  pair.RunFor(30s);
  EXPECT_TRUE(pair.Attempt(pair.dr().CallOwner(Scenario::kLog, DescribeLog{}))->seed.copying);
  EXPECT_TRUE(FailedWith(pair.Attempt(add()), Fault::kRefused, kRemedy));

  pair.Roll(pair.dr());
  *pair.TryToFinalize(pair.dr());
  pair.Finish();
  *pair.Attempt(pair.user.Verify(pair.primary(), pair.dr()));
}

TEST(Levels, AFinalizedStandbyIsPromotedAndTheOldPrimaryRejoinsOnceFinalized) {
  Upgrading pair;
  pair.RollAll();
  pair.AwaitWatermark(pair.Write());
  *pair.TryToFinalize(pair.dr());
  EXPECT_TRUE(FailedWith(pair.Attempt(pair.user.Switchover(pair.primary(), pair.dr())),
                         Fault::kRefused, kRemedy));
  pair.user.Complete("promote", [&] { return pair.user.Promote(pair.dr(), false); });
  pair.Push(pair.dr());
  const auto rejoin = [&] { return pair.user.Rejoin(pair.primary(), pair.dr(), false); };
  EXPECT_TRUE(FailedWith(pair.Attempt(rejoin()), Fault::kRefused, kRemedy));
  *pair.TryToFinalize(pair.primary());
  pair.user.Complete("rejoin", rejoin);
  pair.Finish(pair.dr());
}

TEST(Levels, AChainIsFinalizedFromItsEnd) {
  Plan plan = MakePlan(Topology::kChain);
  plan.sites[2].ships_to = {"dr"};
  Upgrading chain(plan);
  chain.RollAll();
  AwaitMirrored(chain, chain.primary());
  EXPECT_TRUE(FailedWith(chain.TryToFinalize(chain.dr()), Fault::kRefused, "peer far gets"));
  for (const char* site : {"far", "dr", "primary"}) {
    *chain.TryToFinalize(chain.site(site));
  }
  chain.Push(chain.primary());
  chain.Finish();
}

TEST(Levels, ABranchHasItsSitesLevel) {
  Upgrading pair;
  pair.RollAll();
  pair.AwaitWatermark(pair.Write());
  Console console(pair.dr());
  const LogId log =
      pair.Attempt(pair.drills().Create(pair.dr(), console, "drill"))->LogFor(Scenario::kLog);
  pair.ExpectNoLists(pair.dr(), log);
  *pair.TryToFinalize(pair.dr());
  pair.Push(pair.dr(), log);
  pair.drills().Finish();
}

}  // namespace
}  // namespace harbor::simulate
