// A planned move leaves no outcome unknown, and need not be made twice.

#include <gtest/gtest.h>

#include "node/messages/handoff_messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

void ExpectAMoveToAwaitACommit(const Plan& plan, Duration sync_time) {
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(5s);
  Node& former = scenario.Owner(site);
  for (Node& node : site.nodes()) {
    node.machine.drive().sync_time = sync_time;
  }
  const Future<Position> write = scenario.Begin(site, former, Clients::Request::kBlindWrite);
  site.SetDuty(former, Duty::kDraining);
  const Result<Position> outcome = scenario.Attempt(write.Get());
  EXPECT_TRUE(outcome.ok()) << sync_time / 1s << " s: " << outcome.error().what();
  for (Node& node : site.nodes()) {
    node.machine.drive().sync_time = sim::Drive::kSyncTime;
  }
  EXPECT_NE(&scenario.Owner(site), &former);
  site.SetDuty(former, Duty::kServing);
  scenario.Finish();
}

TEST(PlannedMove, AwaitsACommitThatTakesSeconds) {
  const Plan plan = QuietSite({1, 2}, 5);
  ExpectAMoveToAwaitACommit(plan, 1s);
  ExpectAMoveToAwaitACommit(plan, 2s);
  ExpectAMoveToAwaitACommit(InOwnStripes(plan), 4s);
}

// Its hedges queue on the same disks, so a holder answers only after several syncs.
TEST(PlannedMove, AwaitsAHedgedBatchIfEverySyncTakesFourSeconds) {
  ExpectAMoveToAwaitACommit(QuietSite({1, 2}, 5), 4s);
}

TEST(SlowSyncs, OnEveryDiskStopNoWritesForGood) {
  for (const auto& [code, nodes] : {std::pair{Code{1, 2}, 3}, {{1, 2}, 4}, {{10, 4}, 16}}) {
    for (const Duration sync_time : {4s, 7s}) {
      SCOPED_TRACE(fmt::format("{} nodes, {} s", nodes, sync_time / 1s));
      Scenario scenario(QuietSite(code, nodes));
      Site& site = scenario.primary();
      scenario.Write(3);
      scenario.RunFor(15s);
      for (Node& node : site.nodes()) {
        node.machine.drive().sync_time = sync_time;
      }
      std::string outcomes;
      for (int i = 0; i < 8; ++i) {
        const auto write =
            scenario.Begin(site, scenario.Owner(site), Clients::Request::kBlindWrite);
        outcomes += scenario.Attempt(write.Get()).ok() ? '+' : '-';
        scenario.RunFor(10s);
      }
      // A sync that outlasts the first timeout has to be learned.
      EXPECT_TRUE(outcomes.ends_with(sync_time < 5s ? "++++++++" : "++++")) << outcomes;
      for (Node& node : site.nodes()) {
        node.machine.drive().sync_time = sim::Drive::kSyncTime;
      }
      scenario.Finish();
    }
  }
}

TEST(PlannedMove, GoesAheadOnceACommitHasBeenGivenUp) {
  Scenario scenario(InOwnStripes(QuietSite({1, 2}, 5)));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(5s);
  Node& former = scenario.Owner(site);
  scenario.intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.lost = AppendsEntries(message) && message.from.name == former.name()};
  };
  const Future<Position> write = scenario.Begin(site, former, Clients::Request::kBlindWrite);
  site.SetDuty(former, Duty::kDraining);
  scenario.Await(
      "an heir", [&] { return site.view().OwnerOf(Scenario::kLog).node != former.id(); }, 70s);
  EXPECT_TRUE(scenario.Attempt(write.Get()).Is(Fault::kUnknownOutcome));
  site.SetDuty(former, Duty::kServing);
  scenario.Finish();
}

void ExpectAnotherHeirToBeAskedAfter(void (*change_of_first)(Member&)) {
  Scenario scenario(QuietSite({1, 2}, 7));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(5s);
  Node& former = scenario.Owner(site);
  std::string first_heir;
  std::string last_checked;
  scenario.intercept = [&](const Scenario::Message& message) {
    if (message.reply != nullptr || message.from.name != former.name()) return Scenario::Fate{};
    if (message.method == CheckHeir::kMethod) last_checked = message.to.name;
    if (message.method != PrepareToInherit::kMethod) return Scenario::Fate{};
    if (first_heir.empty()) first_heir = message.to.name;
    return Scenario::Fate{.delay = 500ms};
  };
  site.SetDuty(former, Duty::kDraining);
  scenario.Await("an heir", [&] { return !first_heir.empty(); });
  *scenario.Attempt(UpdateMember(site.admin().meta(), first_heir, change_of_first));
  const auto owner = [&] { return site.view().OwnerOf(Scenario::kLog).node; };
  scenario.Await("the handoff", [&] { return owner() != former.id(); });
  EXPECT_NE(owner(), NodeIdOf(first_heir));
  EXPECT_EQ(owner(), NodeIdOf(last_checked));
  site.SetDuty(former, Duty::kServing);
  scenario.Finish();
}

// The nodes of a slow machine are shunned a moment apart.
TEST(PlannedMove, PassesOverAnHeirThatIsShunnedMeanwhile) {
  ExpectAnotherHeirToBeAskedAfter([](Member& heir) { heir.slow = true; });
}

TEST(PlannedMove, AsksTheNodeThatReplacesAnHeirWhichIsDrainedMeanwhile) {
  ExpectAnotherHeirToBeAskedAfter([](Member& heir) { heir.SetDuty(Duty::kDraining); });
}

}  // namespace
}  // namespace harbor::simulate
