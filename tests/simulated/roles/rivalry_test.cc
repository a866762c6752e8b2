#include "testkit/simulator/rivalry.h"

#include <gtest/gtest.h>

#include "storage/blocks/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

void Tell(Rivalry::Kind kind) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Scenario scenario(Rivalry::PlanFor(kind, MakePlan()), seed);
    Rivalry(scenario, /*with_faults=*/false).Tell(kind);
  }
}

TEST(OneHistory, AnEmptyStandbyFollowsOneOfTwoPrimaries) { Tell(Rivalry::Kind::kSecondPrimary); }
TEST(OneHistory, APrimaryPromotedBackDeposesItsSuccessor) { Tell(Rivalry::Kind::kPromotedBack); }
TEST(OneHistory, OneOfTwoPromotionsInAnEraYields) { Tell(Rivalry::Kind::kTwoPromoted); }
TEST(OneHistory, DroppedEntriesAreNotTakenAgain) { Tell(Rivalry::Kind::kDeposedOneShips); }

Result<Promotion> PromoteDr(Scenario& scenario, PromoteOptions options = {}) {
  Site& dr = scenario.dr();
  harbor::Site console(dr.name(), dr.admin().network(), dr.admin().meta());
  return scenario.Attempt(harbor::Promote(console, options));
}

Plan ThreeLogs() {
  Plan plan = MakePlan();
  plan.logs = 3;
  return plan;
}

TEST(Promote, IsRefusedBesideAHealthyPrimaryEvenIfThatIsIdle) {
  Plan plan = ThreeLogs();
  plan.options.open_log.heartbeat_interval = 24h;
  Scenario scenario(plan);
  AwaitMirrored(scenario, scenario.primary());
  scenario.RunFor(20s);
  EXPECT_EQ(PromoteDr(scenario, {.dry_run = true})->live_primary, "primary");
  const Result<Promotion> refused = PromoteDr(scenario);
  ASSERT_TRUE(refused.Is(Fault::kRefused));
  EXPECT_NE(std::string_view(refused.error().what()).find("switchover"), std::string_view::npos);
  EXPECT_EQ(scenario.dr().view().settings.role, Role::kStandby);
  scenario.Finish();
}

TEST(Promote, IsRefusedBesideAHealthyPrimaryThatHasYetToCallAfterARestart) {
  Scenario scenario(ThreeLogs());
  AwaitMirrored(scenario, scenario.primary());
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == Probe::kMethod};
  };
  for (Node& node : scenario.dr().nodes()) {
    node.machine.Crash();
  }
  scenario.dr().BootStopped();
  scenario.RunFor(10s);
  EXPECT_TRUE(PromoteDr(scenario).Is(Fault::kRefused));
  EXPECT_EQ(scenario.dr().view().settings.role, Role::kStandby);
}

TEST(Promote, IsRefusedBesideAHealthyPrimaryThatHasPausedShipping) {
  Scenario scenario(ThreeLogs());
  AwaitMirrored(scenario, scenario.primary());
  scenario.primary().ChangeSettings([](Settings& settings) { settings.peers[0].paused = true; });
  scenario.RunFor(5s);
  EXPECT_TRUE(PromoteDr(scenario).Is(Fault::kRefused));
  EXPECT_TRUE(PromoteDr(scenario, {.force = true}).ok());
}

TEST(Promote, SpendsUnderTwoSecondsOnASilentPrimary) {
  Scenario scenario(ThreeLogs());
  AwaitMirrored(scenario, scenario.primary());
  for (Node& node : scenario.primary().nodes()) {
    node.machine.LosePower();
  }
  const Instant start = Now();
  EXPECT_TRUE(PromoteDr(scenario).ok());
  EXPECT_LT(Now() - start, 2s);
}

TEST(Promote, NamesEachLogWhoseStateDoesNotOpenAndPromotesTheRest) {
  Scenario scenario(ThreeLogs());
  Site& dr = scenario.dr();
  AwaitMirrored(scenario, scenario.primary());
  for (const LogId log : scenario.logs()) {
    ASSERT_TRUE(scenario.Attempt(dr.CallOwner(log, CheckpointLog{log})).ok());
  }
  scenario.intercept = [](const Scenario::Message& message) {
    if (message.method != ReadBlocks::kMethod && message.method != ReadRanges::kMethod) {
      return Scenario::Fate{};
    }
    const CopyId copy = message.method == ReadBlocks::kMethod
                            ? Unpack<ReadBlocks>(message.request).copy
                            : Unpack<ReadRanges>(message.request).copy;
    return Scenario::Fate{.lost = copy.kind == StreamKind::kTable && copy.log != LogId{1}};
  };
  for (Site& site : scenario.sites()) {
    for (Node& node : site.nodes()) {
      node.machine.Crash();
    }
  }
  dr.BootStopped();

  Result<Promotion> promotion = PromoteDr(scenario);
  ASSERT_TRUE(promotion.ok()) << promotion.error().what();
  EXPECT_TRUE(promotion->logs[0].problem.starts_with("log 0: "));
  EXPECT_EQ(promotion->logs[1].problem, "");
  EXPECT_TRUE(promotion->logs[2].problem.starts_with("log 2: "));
  AwaitAnswer(scenario, dr, LogId{1}, Clients::Request::kReadThenWrite);
}

TEST(Switchover, EndsAPauseFromBeforeARejoin) {
  Scenario scenario;
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write());
  scenario.primary().PausePeers(true);
  user.Complete("promote", [&] { return user.Promote(scenario.dr(), false); });
  user.Complete("rejoin", [&] { return user.Rejoin(scenario.primary(), scenario.dr(), false); });
  user.Complete("switchover", [&] { return user.Switchover(scenario.dr(), scenario.primary()); });
  scenario.AwaitWatermark(scenario.Write());
}

}  // namespace
}  // namespace harbor::simulate
