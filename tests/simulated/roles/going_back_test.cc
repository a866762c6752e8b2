#include <gtest/gtest.h>

#include "cli/operate/given_up.h"
#include "core/runtime/promise.h"
#include "mirror/wire/messages.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

TEST(Rejoin, ExportsTrimmedWritesAsRowsHoweverOftenItIsKilled) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Plan plan = MakePlan();
    plan.logs = 2;
    Scenario scenario(plan, seed);
    Operator user(scenario);
    Site& old = scenario.primary();
    AwaitMirrored(scenario, old);
    scenario.world().fabric().Cut("primary", "dr");
    scenario.Write(20);
    ASSERT_TRUE(scenario.Attempt(user.RemovePeer(old, "dr")).ok());
    AwaitTrimmed(scenario, old);
    scenario.Write(5);
    ASSERT_TRUE(scenario.Attempt(user.Promote(scenario.dr(), false)).ok());
    scenario.world().fabric().Heal();

    const auto rejoin = [&] { return user.Rejoin(old, scenario.dr(), true); };
    for (int kills = 0; kills < 4; ++kills) {
      user.Interrupt(rejoin);
    }
    user.Complete("rejoin", rejoin);
    scenario.Finish(scenario.dr());
    user.AuditExports(scenario.dr());
    EXPECT_EQ(user.exported_writes(), 25);
  }
}

// "far" has all the rows of a seed from the primary, but no entries. "dr" is then promoted.
class SeedThatLosesItsSource : public testing::Test {
 protected:
  static Plan FarUnconnected() {
    Plan plan = MakePlan(Topology::kFanOut);
    plan.sites[0].ships_to = {"dr"};
    plan.options.mirror.window_bytes = 2 * kKiB;
    return plan;
  }

  void SeedAndPromote(bool dr_lags) {
    Site& primary = scenario_.primary();
    scenario_.Write(100);
    AwaitTrimmed(scenario_, primary);
    scenario_.intercept = [this](const Message& message) {
      if (message.from.site != "primary" || message.to.site != "far") return Fate{};
      if (message.method != SeedRows::kMethod) return Fate{.lost = IsOfBatch(message)};
      return Fate{.lost = held_ && !Unpack<SeedRows>(message.request).from_row.empty()};
    };
    ASSERT_TRUE(scenario_.Attempt(user_.AddPeer(primary, primary.PeerFor("far"))).ok());
    scenario_.Await("the seed's start", [&] { return scenario_.Status(far_).seeding; });
    scenario_.AwaitWatermark(scenario_.Write());
    if (dr_lags) scenario_.world().fabric().Cut("primary", "dr");
    scenario_.Write(20);
    held_ = false;
    scenario_.Await("the last row", [&] {
      auto log = scenario_.Attempt(far_.CallOwner(Scenario::kLog, DescribeLog{Scenario::kLog}));
      return log.ok() && !log->seed.copying;
    });
    ASSERT_TRUE(scenario_.Attempt(user_.RemovePeer(primary, "far")).ok());
    if (!dr_lags) scenario_.AwaitWatermark(scenario_.Write());
    scenario_.world().fabric().Cut("primary", "dr");
    ASSERT_TRUE(scenario_.Attempt(user_.Promote(dr_, false)).ok());
    ASSERT_TRUE(scenario_.Attempt(user_.AddPeer(dr_, dr_.PeerFor("far"), /*force=*/true)).ok());
    scenario_.Write(dr_, 200);
    scenario_.RunFor(3s);
  }

  void Finish() {
    scenario_.world().fabric().Heal();
    user_.Complete("rejoin", [&] { return user_.Rejoin(scenario_.primary(), dr_, false); });
    scenario_.Finish(dr_);
    EXPECT_TRUE(scenario_.Attempt(user_.Verify(dr_, far_)).ok());
  }

  Scenario scenario_{FarUnconnected()};
  Operator user_{scenario_};
  Site& dr_ = scenario_.dr();
  Site& far_ = scenario_.site("far");
  bool held_ = true;
};

TEST_F(SeedThatLosesItsSource, IsFinishedByOneThatHasItsRows) {
  SeedAndPromote(/*dr_lags=*/false);
  Finish();
}

TEST_F(SeedThatLosesItsSource, IsRefusedByOneThatLacksThemAndExportsThem) {
  SeedAndPromote(/*dr_lags=*/true);
  EXPECT_TRUE(scenario_.Status(far_).seeding);
  EXPECT_EQ(scenario_.Status(dr_).peers["far"].obstacle, Obstacle::kNeedsSeed);
  EXPECT_TRUE(scenario_.Attempt(user_.Rejoin(far_, dr_, false)).Is(Fault::kRefused));
  EXPECT_EQ(far_.view().settings.role, Role::kStandby);
  ASSERT_TRUE(scenario_.Attempt(user_.Rejoin(far_, dr_, true)).ok());
  EXPECT_GT(user_.exported_writes(), 0);
  Finish();
}

TEST(Promote, ConsistentOneWorksAfterCheckpointsWithTheSourceGone) {
  Plan plan = MakePlan();
  plan.logs = 3;
  // A peer of its own would hold the log too.
  plan.sites[1].ships_to.clear();
  Scenario scenario(plan);
  Operator user(scenario);
  scenario.clients().Start(10ms);
  scenario.RunFor(3s);
  scenario.world().fabric().Cut("primary", "dr");
  for (int round = 0; round < 4; ++round) {
    for (const LogId log : scenario.logs()) {
      ASSERT_TRUE(scenario.Attempt(scenario.dr().CallOwner(log, CheckpointLog{log})).ok());
    }
  }
  EXPECT_TRUE(scenario.Attempt(user.Promote(scenario.dr(), true)).ok());
}

TEST(Promote, PassesALogThatAKilledReseedEmptiedOnlyOnceThatIsGivenUp) {
  Scenario scenario;
  Operator user(scenario);
  Site& dr = scenario.dr();
  harbor::Site console(dr.name(), dr.admin().network(), dr.admin().meta());
  const auto give_up = [&](AcceptedLoss loss) {
    *scenario.Attempt(console.Refresh());
    *scenario.Attempt(NoteGivenUp(console, Scenario::kLog, loss));
  };
  const auto promote = [&] { return scenario.Attempt(Promote(console, {.dry_run = true})); };
  scenario.AwaitWatermark(scenario.Write(10));
  give_up(AcceptedLoss::kWholeLog);
  {
    scenario.intercept = [](const Message& message) {
      return Fate{.lost = message.method == RewindLog::kMethod && message.reply};
    };
    Scope command;
    Start(command, user.Rejoin(dr, scenario.primary(), true));
    scenario.Await("an empty log", [&] { return scenario.Status(dr).last == 0; });
  }
  EXPECT_TRUE(promote().Is(Fault::kRefused));
  give_up(AcceptedLoss::kTail);
  EXPECT_TRUE(promote().Is(Fault::kRefused));
  give_up(AcceptedLoss::kWholeLog);
  EXPECT_TRUE(promote().ok());
}

}  // namespace
}  // namespace harbor::simulate
