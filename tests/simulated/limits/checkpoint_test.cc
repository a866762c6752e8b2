// A requested checkpoint outwaits slow work, and gives up only on work that may never end.

#include <gtest/gtest.h>

#include <random>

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

// Each size has its own key.
class SetNoise final : public Job {
 public:
  explicit SetNoise(size_t bytes) : value_(bytes, 0) {
    std::ranges::generate(value_, std::mt19937(bytes));
  }
  void Run(Transaction& transaction) override {
    transaction.SetString(std::to_string(value_.size()), value_, 0);
    transaction.EndEntry();
  }

 private:
  Bytes value_;
};

Task<Position> Submit(Node& owner, size_t bytes) {
  co_return co_await owner.Find(kLog)->Submit(std::make_shared<SetNoise>(bytes)).Get();
}

TEST(RequestedCheckpoint, LetsAFullLogTrimThoughItsFlushAwaitsThatRoom) {
  Plan plan = MakePlan();
  plan.engine.buffer_bytes = 64 * kMiB;
  plan.options.open_log.flush_interval = 1min;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  const auto set = [&](size_t bytes) {
    Node& owner = scenario.Owner(site);
    return *scenario.Attempt(owner.machine.Call(Submit(owner, bytes)));
  };
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  set(1);
  scenario.RunFor(65s);
  // These are flushed after the newest checkpoint, so only another one frees them.
  for (int i = 0; i < 400; ++i) {
    set(128 * kKiB);
  }
  scenario.RunFor(65s);
  Position unflushed = 0;
  for (size_t i = 0; i < 36; ++i) {
    unflushed = set(768 * kKiB + i);
  }
  for (Node& node : site.nodes()) {
    sim::Drive& drive = node.machine.drive();
    drive.capacity = drive.UsedBytes() + kMiB;
  }
  scenario.RunFor(1s);
  Scope scope;
  const auto done = Start(scope, AskForCheckpoint(scenario, site));
  scenario.RunFor(10s);
  ASSERT_FALSE(done.ready());

  scenario.world().fabric().Heal();
  scenario.RunFor(2min);
  ASSERT_TRUE(done.ready());
  EXPECT_GE(scenario.Attempt(site.CallOwner(kLog, DescribeLog{kLog}))->earliest_rewind, unflushed);
}

}  // namespace
}  // namespace harbor::simulate
