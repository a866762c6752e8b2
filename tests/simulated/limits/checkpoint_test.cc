// A requested checkpoint outwaits slow work, and gives up only on work that may never end.

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "node/messages/log_messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

// With more patience than CallOwner has.
Task<Empty> AskForCheckpoint(Scenario& scenario, Site& site) {
  const Callee owner = AnyoneAt(scenario.Owner(site).machine.address());
  return site.admin().network().Call(owner, CheckpointLog{kLog}, {.timeout = 1h});
}

TEST(RequestedCheckpoint, WaitsForTheSlowCompactionsOfAQuietLog) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  scenario.dr().time_to_settle = 70s;
  const Instant began = Now();
  EXPECT_TRUE(scenario.Attempt(AskForCheckpoint(scenario, scenario.dr())).ok());
  EXPECT_GE(Now() - began, 70s);
}

TEST(RequestedCheckpoint, DoesNotWaitForCompactionsWhileWritesBringMore) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  scenario.Write();
  site.time_to_settle = 1h;
  Scope scope;
  const auto done = Start(scope, AskForCheckpoint(scenario, site));
  for (int second = 0; second < 25; ++second) {
    scenario.Write();
    scenario.RunFor(1s);
  }
  ASSERT_TRUE(done.ready());
  EXPECT_TRUE(scenario.Attempt(done.Get()).ok());
}

TEST(RequestedCheckpoint, TrimsAStandbyWhoseEtcdStalls) {
  Plan plan = MakePlan();
  plan.options.open_log.retention = 4s;
  Scenario scenario(plan);
  Site& dr = scenario.dr();
  const Position written = scenario.Write();
  scenario.AwaitWatermark(written);
  dr.etcd().down = true;
  Scope scope;
  const auto done = Start(scope, AskForCheckpoint(scenario, dr));
  scenario.RunFor(4s);
  dr.etcd().down = false;
  ASSERT_TRUE(scenario.Attempt(done.Get()).ok());
  auto log = scenario.Attempt(dr.CallOwner(kLog, DescribeLog{kLog}));
  EXPECT_GE(log->earliest_rewind, written);
}

}  // namespace
}  // namespace harbor::simulate
