#include <gtest/gtest.h>

#include "cluster/members/placement/ownership.h"
#include "core/runtime/promise.h"
#include "mirror/wire/messages.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;
using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;

testing::AssertionResult IsRefused(const Result<>& result, std::string_view reason) {
  if (result.ok()) return testing::AssertionFailure() << "it succeeded";
  const std::string_view message = result.error().what();
  return testing::AssertionResult(result.Is(Fault::kRefused) &&
                                  message.find(reason) != message.npos)
         << message;
}

// The standby is running, but is no peer yet.
Plan Unconnected() {
  Plan plan = MakePlan();
  plan.sites[0].ships_to.clear();
  plan.sites[1].ships_to.clear();
  plan.options.mirror.window_bytes = 2 * kKiB;
  return plan;
}

// Kills the command as it makes its nth change in either etcd. Returns whether it got that far.
bool KillAtStep(Scenario& scenario, size_t step, Task<> command) {
  const auto version = [&] {
    return scenario.primary().view().settings.version + scenario.dr().view().settings.version;
  };
  const uint64_t fatal = version() + step;
  Scope scope;
  const Future<> ended = Start(scope, std::move(command));
  EXPECT_TRUE(scenario.RunUntil([&] { return ended.ready() || version() >= fatal; }, 60s));
  return !ended.ready();
}

TEST(Promote, WorksWithThePrimaryBlackHoledAndFourNodesDead) {
  Plan plan = MakePlan(Topology::kPair, {10, 4});
  plan.sites[1].nodes = 18;
  Scenario scenario(plan);
  Operator user(scenario);
  const Position covered = scenario.Write(50);
  scenario.AwaitWatermark(covered);
  const std::vector<Node*> holders = scenario.Holders(scenario.dr());
  for (Node& node : scenario.primary().nodes()) {
    node.machine.LosePower();
  }
  for (size_t i = 0; i < 4; ++i) {
    scenario.dr().Destroy(*holders[i]);
  }
  const Instant start = Now();
  EXPECT_TRUE(scenario.Attempt(user.Promote(scenario.dr(), false)).ok());
  EXPECT_GT(scenario.Write(scenario.dr()), covered);
  scenario.ReadAll(scenario.dr());
  EXPECT_LT(Now() - start, 10s);
}

TEST(Promote, OldPrimaryIsRefusedStopsWritingAndExportsItsTail) {
  Scenario scenario;
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write(10));
  scenario.world().fabric().Cut("primary", "dr");
  ASSERT_TRUE(scenario.Attempt(user.Promote(scenario.dr(), false)).ok());
  // Both logs grow to about the same length.
  scenario.Write(scenario.primary(), 20);
  scenario.Write(scenario.dr(), 20);
  scenario.world().fabric().Heal();
  scenario.Await("the old primary's stepping down",
                 [&] { return scenario.Status(scenario.primary()).role == Role::kDeposed; });
  EXPECT_TRUE(scenario.TryOnce(scenario.primary(), kBlindWrite).Is(Fault::kReadOnly));
  scenario.RunFor(3s);
  const PeerStatus refused = scenario.Status(scenario.dr()).peers["primary"];
  EXPECT_NE(refused.problem.find("fork"), std::string::npos);
  EXPECT_EQ(refused.obstacle, Obstacle::kFork);

  ASSERT_TRUE(scenario.Attempt(user.Rejoin(scenario.primary(), scenario.dr(), false)).ok());
  scenario.Finish(scenario.dr());
  user.AuditExports(scenario.dr());
  EXPECT_EQ(user.exported_writes(), 20);
  EXPECT_EQ(scenario.primary().view().settings.demotions, 1);
}

TEST(Promote, ConsistentOneSurvivesAKillAtEachStepAndACheckpoint) {
  bool killed = true;
  for (size_t step = 1; killed; ++step) {
    Plan plan = MakePlan();
    plan.logs = 3;
    plan.options.open_log.extent_bytes = 500;
    Scenario scenario(plan);
    Operator user(scenario);
    scenario.clients().Start(10ms);
    scenario.RunFor(3s);
    scenario.intercept = [](const Message& message) {
      return Fate{.lost = ShipsEntriesOf(kLog, message)};
    };
    scenario.RunFor(1s);
    killed = KillAtStep(scenario, step, user.Promote(scenario.dr(), true));
    for (const LogId log : scenario.logs()) {
      (void)scenario.Attempt(scenario.dr().CallOwner(log, CheckpointLog{log}));
    }
    user.Complete("promote", [&] { return user.Promote(scenario.dr(), true); });
    EXPECT_GT(user.exported_writes(), 20);
    user.Complete("rejoin", [&] { return user.Rejoin(scenario.primary(), scenario.dr(), true); });
    scenario.Finish(scenario.dr());
    user.AuditExports(scenario.dr());
  }
}

TEST(Switchover, LosesNothingWhenKilledAtEachStep) {
  size_t step = 1;
  for (bool killed = true; killed; ++step) {
    Scenario scenario;
    Operator user(scenario);
    scenario.AwaitWatermark(scenario.Write());
    scenario.clients().Start(5ms);
    killed = KillAtStep(scenario, step, user.Switchover(scenario.primary(), scenario.dr()));
    scenario.RunFor(500ms);
    EXPECT_TRUE(scenario.Attempt(user.Switchover(scenario.primary(), scenario.dr())).ok());
    const Position acknowledged = scenario.primary().ledger(kLog).shown();
    EXPECT_GE(scenario.ReadAll(scenario.dr()), acknowledged);
    scenario.Finish(scenario.dr());
    EXPECT_EQ(scenario.Status(scenario.primary()).role, Role::kStandby);
    EXPECT_EQ(scenario.primary().view().settings.demotions, 1);
  }
  EXPECT_GT(step, 3);
}

// Keeps the standby behind by this much, under load.
void DelayBatches(Scenario& scenario, Duration lag) {
  scenario.AwaitWatermark(scenario.Write());
  scenario.intercept = [lag](const Scenario::Message& message) {
    return Scenario::Fate{.delay = ShipsEntries(message) ? lag : 0s};
  };
  scenario.clients().Start(20ms);
  scenario.RunFor(10s);
}

TEST(Switchover, GoesAheadWhenASmallLagIsSteady) {
  Scenario scenario;
  Operator user(scenario);
  DelayBatches(scenario, 1200ms);
  const Instant start = Now();
  EXPECT_TRUE(scenario.Attempt(user.Switchover(scenario.primary(), scenario.dr())).ok());
  EXPECT_LT(Now() - start, 10s);
  scenario.Finish(scenario.dr());
}

TEST(Switchover, DoesNotPauseWritesWhenTheLagIsLarge) {
  Scenario scenario;
  Operator user(scenario);
  DelayBatches(scenario, 3500ms);
  // Had it paused them, the standby would have drained in time.
  EXPECT_TRUE(
      scenario.Attempt(user.Switchover(scenario.primary(), scenario.dr())).Is(Fault::kTimeout));
  EXPECT_EQ(scenario.primary().view().settings.role, Role::kPrimary);
  scenario.Finish();
}

TEST(Switchover, WaitsOutAStallOfThePrimary) {
  Scenario scenario;
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write());
  scenario.intercept = [until = Now() + 15s](const Scenario::Message& message) {
    const bool stalls = message.method == AppendBlocks::kMethod && message.to.site == "primary";
    return Scenario::Fate{.lost = stalls && Now() < until};
  };
  EXPECT_TRUE(scenario.Attempt(user.Switchover(scenario.primary(), scenario.dr())).ok());
  scenario.Finish(scenario.dr());
}

TEST(Rejoin, RefusesToEmptyThePrimary) {
  Scenario scenario;
  Operator user(scenario);
  const Position last = scenario.Write(10);
  scenario.AwaitWatermark(last);
  EXPECT_TRUE(IsRefused(scenario.Attempt(user.Rejoin(scenario.primary(), scenario.dr(), true)),
                        "not a primary"));
  EXPECT_GT(scenario.Write(), last);
  scenario.ReadAll(scenario.primary());
}

TEST(Seeding, FinishesUnderWritesThatOutlastRetentionAndBlocksPromotionMeanwhile) {
  Scenario scenario(Unconnected());
  Operator user(scenario);
  scenario.Write(300);
  AwaitTrimmed(scenario, scenario.primary());
  scenario.clients().Start(50ms);
  Peer peer = scenario.primary().PeerFor("dr");
  peer.bytes_per_second = 8 * kKiB;
  ASSERT_TRUE(scenario.Attempt(user.AddPeer(scenario.primary(), peer)).ok());
  scenario.Await("the seed's start", [&] { return scenario.Status(scenario.dr()).seeding; });
  EXPECT_TRUE(IsRefused(scenario.Attempt(user.Promote(scenario.dr(), false)), "being seeded"));
  EXPECT_TRUE(scenario.TryOnce(scenario.dr(), kRead).Is(Fault::kUnavailable));
  scenario.Checkpoint(scenario.primary());
  scenario.Owner(scenario.primary()).machine.Crash();
  scenario.Owner(scenario.dr()).machine.Crash();
  scenario.Finish();
  EXPECT_TRUE(scenario.Attempt(user.Verify(scenario.primary(), scenario.dr())).ok());
}

TEST(Seeding, SendsPiecesThatASlowLinkCarriesBeforeTheyTimeOut) {
  Plan plan = Unconnected();
  plan.options.mirror = {};
  plan.large_value_bytes = 200 * kKiB;
  Scenario scenario(plan);
  scenario.Write(1000);
  AwaitTrimmed(scenario, scenario.primary());
  scenario.world().fabric().between_sites.bytes_per_second = 30 * kKiB;
  size_t largest = 0;
  scenario.intercept = [&largest](const Message& message) {
    if (message.method == SeedRows::kMethod) largest = std::max(largest, message.request.size());
    return Fate{};
  };
  Operator user(scenario);
  ASSERT_TRUE(
      scenario.Attempt(user.AddPeer(scenario.primary(), scenario.primary().PeerFor("dr"))).ok());
  scenario.Await("the seed's end", [&] { return scenario.Watermark().has_value(); }, 10min);
  EXPECT_GT(largest, 0);
  EXPECT_LT(largest, 30 * 30 * kKiB);
  scenario.Finish();
}

TEST(Seeding, OverlapsPiecesAndGoesOnWhenOneOvertakesAnother) {
  Plan plan = Unconnected();
  plan.options.mirror.window_bytes = 32 * kKiB;
  plan.every_value_bytes = 1000;
  plan.compressible = true;
  Scenario scenario(plan);
  scenario.Write(1000);
  AwaitTrimmed(scenario, scenario.primary());
  size_t sent = 0;
  size_t answered = 0;
  size_t refused = 0;
  size_t most_in_flight = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.method != SeedRows::kMethod) return Fate{};
    ++(message.reply == nullptr ? sent : answered);
    if (message.reply != nullptr && !message.reply->ok()) ++refused;
    most_in_flight = std::max(most_in_flight, sent - answered);
    return Fate{.delay = message.reply == nullptr && sent % 3 == 1 ? 200ms : 0ms};
  };
  Operator user(scenario);
  ASSERT_TRUE(
      scenario.Attempt(user.AddPeer(scenario.primary(), scenario.primary().PeerFor("dr"))).ok());
  scenario.Await("the seed's end", [&] { return scenario.Watermark().has_value(); }, 10min);
  EXPECT_GE(most_in_flight, 2);
  EXPECT_GT(refused, 0);
  EXPECT_TRUE(scenario.Attempt(user.Verify(scenario.primary(), scenario.dr())).ok());
  scenario.Finish();
}

TEST(Seeding, ReadThatBeganBeforeItNeverSeesHalfOfIt) {
  Scenario scenario(Unconnected());
  Operator user(scenario);
  scenario.Write(300);
  AwaitTrimmed(scenario, scenario.primary());
  scenario.intercept = [](const Message& message) {
    return Fate{.delay = message.method == VouchForOwner::kMethod ? 60ms : 0ms};
  };
  ASSERT_TRUE(
      scenario.Attempt(user.AddPeer(scenario.primary(), scenario.primary().PeerFor("dr"))).ok());
  while (!scenario.Watermark()) {
    scenario.Begin(scenario.dr(), scenario.Owner(scenario.dr()), kReadAll);
    scenario.RunFor(10ms);
  }
  scenario.Finish();
}

TEST(PeerAdd, RefusesOneselfAndASecondNameForOneCluster) {
  Scenario scenario;
  Operator user(scenario);
  Site& primary = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  const auto add_as = [&](const std::string& name, const std::string& site) {
    Peer peer = primary.PeerFor(site);
    peer.name = name;
    return scenario.Attempt(user.AddPeer(primary, peer));
  };
  EXPECT_TRUE(IsRefused(add_as("primary", "primary"), "its own peer"));
  EXPECT_TRUE(IsRefused(add_as("twin", "primary"), "this cluster itself"));
  EXPECT_TRUE(IsRefused(add_as("twin", "dr"), "lead to cluster dr"));
  EXPECT_EQ(primary.view().settings.peers.size(), 1);
}

TEST(Verify, NamesTheKeyThatDiffersInOneByte) {
  Scenario scenario;
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write(100));
  ASSERT_TRUE(scenario.Attempt(user.Verify(scenario.primary(), scenario.dr())).ok());
  Bytes damaged_key;
  scenario.dr().tamper = [&](harbor::Run& run) {
    ForEachEffect(run.entries, [&](const Effect& effect) {
      if (!damaged_key.empty() || !IsReceipt(effect.key)) return;
      damaged_key = effect.key;
      run.entries[effect.value.data() - run.entries.data()] ^= 1;
    });
  };
  scenario.AwaitWatermark(scenario.Write(100));
  try {
    (void)scenario.Attempt(user.Verify(scenario.primary(), scenario.dr()));
    FAIL() << "verify found nothing";
  } catch (const Violation& violation) {
    EXPECT_TRUE(std::string(violation.what()).ends_with(" in " + damaged_key)) << violation.what();
  }
}

Result<> VerifyStandbysThatKeep(Filter ours, Filter theirs) {
  Plan plan = MakePlan(Topology::kFanOut);
  plan.sites[1].filter = std::move(ours);
  plan.sites[2].filter = std::move(theirs);
  Scenario scenario(plan);
  Operator user(scenario);
  scenario.Write(100);
  AwaitMirrored(scenario, scenario.primary());
  return scenario.Attempt(user.Verify(scenario.dr(), scenario.site("far")));
}

TEST(Verify, ComparesOnlyTheKeysThatBothFiltersKeep) {
  EXPECT_TRUE(VerifyStandbysThatKeep({{"a", "b"}}, {{"a", "unused"}}).ok());
  EXPECT_TRUE(IsRefused(VerifyStandbysThatKeep({{"a"}}, {{"b"}}), "no keys in common"));
}

TEST(Commands, ALongJobOutlastsTwoOwners) {
  Scenario scenario(QuietSite({1, 2}, 6));
  Site& site = scenario.primary();
  scenario.Write();
  harbor::Site console(site.name(), site.admin().network(), site.admin().meta());
  scenario.intercept = [](const Message& message) {
    return Fate{.lost = message.method == DescribeLog::kMethod};
  };
  Scope command;
  const auto answer = Start(command, console.CallOwner(DescribeLog{kLog}, {.timeout = 1h}));
  for (const bool last : {false, true}) {
    scenario.RunFor(2 * harbor::Site::kPatience);
    scenario.Owner(site).machine.Crash();
    if (last) scenario.intercept = nullptr;
  }
  EXPECT_TRUE(scenario.Attempt(answer.Get()).ok());
}

TEST(Recover, RebuildsEtcdWithFourNodesGoneAndThePrimaryStillHoldingItsLog) {
  Plan plan = MakePlan(Topology::kPair, {10, 4});
  plan.sites[1].nodes = 18;
  plan.logs = 3;
  Scenario scenario(plan);
  Operator user(scenario);
  Site& dr = scenario.dr();
  const std::vector<Member> listed = ListedNodes(dr);
  scenario.clients().Start(20ms);
  scenario.RunFor(3s);
  const std::vector<Node*> holders = scenario.Holders(dr);
  dr.etcd().Wipe();
  for (size_t i = 0; i < 4; ++i) {
    dr.Destroy(*holders[i]);
  }
  scenario.RunFor(5s);
  scenario.Checkpoint(scenario.primary());
  ASSERT_TRUE(scenario.Attempt(user.Recover(dr, listed)).ok());
  dr.ReplaceGoneNodes();
  scenario.Finish();
}

TEST(Recover, OldViewChangesNothingEvenIfItsRevisionsMatch) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Operator user(scenario);
  Site& site = scenario.primary();
  scenario.Write(3);
  Cluster stale(site.admin().network(), site.admin().meta(), site.nodes()[0].id(), site.view());
  site.etcd().Wipe();
  ASSERT_TRUE(scenario.Attempt(user.Recover(site, ListedNodes(site))).ok());
  const std::string key = OwnerKey(kLog);
  while (site.etcd().Get(key).revision < stale.view().RevisionOf(key)) {
    site.etcd().Apply({.put = {{key, site.etcd().Get(key).value}}});
  }
  ASSERT_EQ(site.etcd().Get(key).revision, stale.view().RevisionOf(key));
  ASSERT_EQ(site.etcd().Get(SettingsKey()).revision, stale.view().RevisionOf(SettingsKey()));
  EXPECT_TRUE(scenario.Attempt(Claim::Win(stale, kLog)).Is(Fault::kUnavailable));
  EXPECT_EQ(GenerationOf(site.view().OwnerOf(kLog).epoch), 1);
  scenario.Finish();
}

TEST(Recover, WaitsForASilentNodeWhenOthersHaveComeBackEmpty) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Operator user(scenario);
  Site& site = scenario.primary();
  scenario.Write();
  const auto [holders, last] = scenario.WriteWithoutExtras(3);
  site.etcd().Wipe();
  for (Node* holder : holders) {
    holder->machine.LosePower();
  }
  for (Node* holder : {holders[0], holders[1]}) {
    holder->machine.drive().Wipe();
    site.Boot(*holder);
  }
  scenario.RunFor(1s);
  const Result<> early = scenario.Attempt(user.Recover(site, ListedNodes(site)));
  ASSERT_TRUE(early.Is(Fault::kUnavailable));
  EXPECT_TRUE(std::string(early.error().what()).ends_with(holders[2]->name()));
  site.BootStopped();
  user.Complete("recover", [&] { return user.Recover(site, ListedNodes(site)); });
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

TEST(Recover, AFewEmptyNodesDoNotServeAnEmptyLogMeanwhile) {
  Scenario scenario(QuietSite({1, 2}, 8));
  Operator user(scenario);
  Site& site = scenario.primary();
  const Position last = scenario.Write(3);
  site.etcd().Wipe();
  for (size_t i = 0; i < 3; ++i) {
    site.AddNode();
  }
  scenario.RunFor(10s);
  EXPECT_EQ(site.Owner(kLog), nullptr);
  ASSERT_TRUE(scenario.Attempt(user.Recover(site, ListedNodes(site))).ok());
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
