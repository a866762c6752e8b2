// A planned move leaves no outcome unknown, and need not be made twice.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "node/handoff_messages.h"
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

// A holder gets 5 s for each append.
TEST(OpenBug, AHedgedBatchIsNotCommittedIfEverySyncTakesFourSeconds) {
  const Plan plan = QuietSite({1, 2}, 5);
  if (plan.options.open_log.landing_bytes == 0) GTEST_SKIP();
  EXPECT_NONFATAL_FAILURE(ExpectAMoveToAwaitACommit(plan, 4s), "too few nodes");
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

// The nodes of a slow machine are shunned a moment apart.
TEST(PlannedMove, PassesOverAnHeirThatIsShunnedMeanwhile) {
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
  const auto shun = [](Member& heir) { heir.slow = true; };
  *scenario.Attempt(UpdateMember(site.admin().meta(), first_heir, shun));
  const auto owner = [&] { return site.view().OwnerOf(Scenario::kLog).node; };
  scenario.Await("the handoff", [&] { return owner() != former.id(); });
  EXPECT_NE(owner(), NodeIdOf(first_heir));
  EXPECT_EQ(owner(), NodeIdOf(last_checked));
  site.SetDuty(former, Duty::kServing);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
