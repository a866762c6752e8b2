// A former primary rejoins, though it has lost an extent of its log.

#include <gtest/gtest.h>

#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;
constexpr size_t kWrites = 100;

Plan ShortExtentsAndNoTables() {
  Plan plan = MakePlan(Topology::kPair, {1, 2});
  plan.options.open_log.store_interval = 1us;
  plan.options.open_log.extent_bytes = kKiB;
  plan.options.open_log.heartbeat_interval = 24h;
  plan.options.open_log.flush_interval = 24h;
  plan.options.open_log.retention = 24h;
  plan.engine.buffer_bytes = kMiB;
  return plan;
}

// Half of the old primary's writes have reached DR, which is promoted.
class RejoinBesideALoss : public testing::TestWithParam<bool> {
 protected:
  RejoinBesideALoss() {
    scenario_.AwaitWatermark(scenario_.Write(kWrites));
    scenario_.world().fabric().Cut("primary", "dr");
    scenario_.Write(kWrites);
    segments_ = StateOf(scenario_, old_).segments;
    user_.Complete("promote", [&] { return user_.Promote(scenario_.dr(), false); });
  }

  void LoseAndHeal(const Segment& segment) {
    Lose(old_, segment.extent);
    scenario_.world().fabric().Heal();
  }
  Result<> Rejoin() { return scenario_.Attempt(user_.Rejoin(old_, scenario_.dr(), GetParam())); }
  void ExpectToCatchUp() {
    const Position last = scenario_.Write(scenario_.dr());
    scenario_.Await("the standby", [&] { return scenario_.Status(old_).applied >= last; });
    user_.Complete("verify", [&] { return user_.Verify(scenario_.dr(), old_); });
  }

  Scenario scenario_{ShortExtentsAndNoTables()};
  Operator user_{scenario_};
  Site& old_ = scenario_.primary();
  decltype(DirectoryState::segments) segments_;
};

TEST_P(RejoinBesideALoss, AfterTheForkExportsEveryOtherWriteAndDropsNothingWithoutConsent) {
  const Segment lost = segments_.at(segments_.size() - 4);
  LoseAndHeal(lost);
  const Result<> refused = Rejoin();
  ASSERT_FALSE(refused.ok());
  EXPECT_NE(std::string(refused.error().what()).find("accept-loss"), std::string::npos)
      << refused.error().what();
  EXPECT_EQ(user_.exported_writes(), kWrites - (lost.last + 1 - lost.first));
  EXPECT_GE(scenario_.Status(old_).last, 2 * kWrites);

  ASSERT_TRUE(Accept(scenario_, old_, kLog, AcceptedLoss::kTail).ok());
  ASSERT_TRUE(Rejoin().ok());
  ExpectToCatchUp();
}

TEST_P(RejoinBesideALoss, BeforeTheForkExportsEveryWrite) {
  LoseAndHeal(segments_.at(2));
  ASSERT_TRUE(Rejoin().ok());
  EXPECT_EQ(user_.exported_writes(), kWrites);
  const bool reseeds = GetParam();
  if (!reseeds) ASSERT_TRUE(Accept(scenario_, old_, kLog, AcceptedLoss::kTail).ok());
  ExpectToCatchUp();
}

TEST(RejoinWithUnreadableRows, ExportsTheEntriesBeforeItFails) {
  Scenario scenario(ShortExtentsAndNoTables());
  Operator user(scenario);
  Site& old = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  user.Complete("peer remove", [&] { return user.RemovePeer(old, "dr"); });
  scenario.Write(kWrites);
  AwaitTrimmed(scenario, old);
  scenario.Write(10);
  user.Complete("promote", [&] { return user.Promote(scenario.dr(), false); });
  for (const auto& [name, file] : StateOf(scenario, old).files) {
    if (!file.extents.empty()) Lose(old, file.extents.front());
  }
  scenario.world().fabric().Heal();
  EXPECT_TRUE(scenario.Attempt(user.Rejoin(old, scenario.dr(), true)).Is(Fault::kUnavailable));
  EXPECT_EQ(user.exported_writes(), 10);
}

// With no peer, the log expects to trim such entries. But a deposed log trims nothing.
TEST(RejoinWithNoPeer, ALostExtentThatTheTablesHoldCanBeGivenUp) {
  Plan plan = ShortExtentsAndNoTables();
  plan.engine.buffer_bytes = 4 * kKiB;
  Scenario scenario(plan);
  Operator user(scenario);
  Site& old = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  user.Complete("peer remove", [&] { return user.RemovePeer(old, "dr"); });
  scenario.Write(kWrites);
  user.Complete("promote", [&] { return user.Promote(scenario.dr(), false); });
  scenario.world().fabric().Heal();
  scenario.Await("its deposal", [&] { return scenario.Status(old).role == Role::kDeposed; });
  const DirectoryState state = StateOf(scenario, old);
  ASSERT_LE(state.segments.at(2).last, state.checkpoints.back().low);
  Lose(old, state.segments.at(2).extent);
  // By now it has looked at what it could trim.
  scenario.RunFor(30s);
  const auto rejoin = [&] { return scenario.Attempt(user.Rejoin(old, scenario.dr(), true)); };
  ASSERT_FALSE(rejoin().ok());
  ASSERT_TRUE(Accept(scenario, old, kLog, AcceptedLoss::kTail).ok());
  EXPECT_TRUE(rejoin().ok());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutReseed, RejoinBesideALoss, testing::Bool());

}  // namespace
}  // namespace harbor::simulate
