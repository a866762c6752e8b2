// When the copy from before a reseed is kept, and when it goes.

#include <gtest/gtest.h>

#include "cli/operate/branches.h"
#include "cli/operate/key_source.h"
#include "cli/operate/peers.h"
#include "node/branches/branch_shedding.h"
#include "testkit/simulator/crowd.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/past_fixture.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

TEST(Reseed, KeepsTheOtherLogsCopiesBesideOneThatIsBeingSeeded) {
  Pasts run(TwoLogs());
  Operator user(run);
  Site& dr = run.dr();
  const Pasts::Mark held = run.Change(run.primary());
  AwaitMirrored(run, run.primary());
  const LogId stuck{1};
  run.intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == SeedRows::kMethod && !message.reply &&
                                  Unpack<SeedRows>(message.request).route.log == stuck};
  };
  harbor::Site console = Pasts::Console(dr);
  const auto reseed = [&] {
    user.Complete("rejoin", [&] { return user.Rejoin(dr, run.primary(), /*reseed=*/true); });
    run.RunFor(10s);
    *run.Attempt(console.Refresh());
  };
  reseed();
  *run.Attempt(DropBranch(console, *console.settings().branches.Named(kOldCopyBranch)));
  ASSERT_GT(run.Status(dr).last, 0);

  reseed();
  const Branch* old = console.settings().branches.Named(kOldCopyBranch);
  ASSERT_NE(old, nullptr);
  KeySource kept(console, old->LogFor(Scenario::kLog), std::vector{Pasts::kKey});
  EXPECT_EQ(run.Attempt(kept.Next())->at(0).part.value, held.value);
  KeySource none(console, old->LogFor(stuck), Filter{});
  EXPECT_TRUE(run.Attempt(none.Next())->empty());
  run.intercept = nullptr;
  run.Await("the old copy's end", [&] { return dr.view().settings.branches.all.empty(); });
}

TEST(Reseed, KeepsTheOldCopyIfAnotherSourceFillsItWithLess) {
  Scenario scenario(MakePlan(Topology::kFanOut));
  Site& dr = scenario.dr();
  Site& far = scenario.site("far");
  Crowd crowd(scenario);
  scenario.world().fabric().Cut("primary", "far");
  scenario.RunFor(3s);
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = (IsOfBatch(message) || message.method == SeedRows::kMethod) &&
                                  message.from.site == "primary" && message.to.site == "dr"};
  };
  ASSERT_TRUE(crowd.Run(crowd.Rejoin(dr, scenario.primary(), /*reseed=*/true)).ok());
  CutPower(AllOf(scenario.primary()));
  ASSERT_TRUE(crowd.Run(crowd.Promote(far, /*force=*/true)).ok());
  harbor::Site console = Pasts::Console(far);
  *scenario.Attempt(AddPeer(console, far.PeerFor("dr"), /*force=*/true));
  const Position last = scenario.Status(far).last;
  scenario.Await("the copy", [&] { return scenario.Status(dr).last >= last; });
  scenario.RunFor(20s);
  EXPECT_TRUE(crowd.Run(crowd.Rejoin(dr, far, /*reseed=*/true)).Is(Fault::kRefused));
  EXPECT_TRUE(dr.view().settings.TakesEntries());
  EXPECT_NE(dr.view().settings.branches.Named(kOldCopyBranch), nullptr);
}

TEST(Reseed, DropsADeposedPrimarysCopyOnceItsSuccessorHasFilledIt) {
  Scenario scenario;
  Site& deposed = scenario.primary();
  Crowd crowd(scenario);
  scenario.world().fabric().Cut("primary", "dr");
  scenario.RunFor(3s);
  ASSERT_TRUE(crowd.Run(crowd.Promote(scenario.dr(), /*force=*/true)).ok());
  scenario.world().fabric().Heal();
  ASSERT_TRUE(crowd.Run(crowd.Rejoin(deposed, scenario.dr(), /*reseed=*/true)).ok());
  ASSERT_GT(deposed.view().settings.branches.next_number, 0);
  scenario.Await("its end", [&] { return deposed.view().settings.branches.all.empty(); });
}

TEST(Reseed, DropsTheOldCopyThoughASwitchoverFollowsAtOnce) {
  Scenario scenario;
  Operator user(scenario);
  Site& dr = scenario.dr();
  scenario.AwaitWatermark(scenario.Write(5));
  // So that its nodes cannot find the new copy whole before that.
  scenario.intercept = [&dr](const Scenario::Message& message) {
    const bool is_a_nodes = std::ranges::count(dr.nodes(), message.from.name, &Node::name) > 0;
    return Scenario::Fate{.lost = is_a_nodes && !message.reply &&
                                  message.method == DescribeLog::kMethod};
  };
  user.Complete("rejoin", [&] { return user.Rejoin(dr, scenario.primary(), /*reseed=*/true); });
  user.Complete("switchover", [&] { return user.Switchover(scenario.primary(), dr); });
  scenario.intercept = nullptr;
  scenario.Await("the old copy's end", [&] { return dr.view().settings.branches.all.empty(); });
}

// Log 0 has finished its seed and got a write, while the other's does not arrive.
class UnfinishedReseed : public testing::Test {
 protected:
  UnfinishedReseed() {
    run.Change(run.primary());
    AwaitMirrored(run, run.primary());
    run.intercept = [this](const Scenario::Message& message) {
      if (message.method != SeedRows::kMethod || message.reply) return Scenario::Fate{};
      const LogId log = Unpack<SeedRows>(message.request).route.log;
      return Scenario::Fate{.lost = log != Scenario::kLog || !held.value.empty()};
    };
    *Reseed();
    run.RunFor(10s);
    held = run.Change(run.primary());
    run.RunFor(10s);
  }

  Result<> Reseed() { return crowd.Run(crowd.Rejoin(run.dr(), run.primary(), /*reseed=*/true)); }
  Bytes ValueIn(LogId log) {
    KeySource keys(console, log, std::vector{Pasts::kKey});
    return run.Attempt(keys.Next())->at(0).part.value;
  }
  Branch OldCopy() {
    *run.Attempt(console.Refresh());
    return *console.settings().branches.Named(kOldCopyBranch);
  }

  Pasts run{TwoLogs()};
  Crowd crowd{run};
  harbor::Site console = Pasts::Console(run.dr());
  Pasts::Mark held;
};

TEST_F(UnfinishedReseed, ASecondLeavesAFinishedLogAlone) {
  const uint32_t number = OldCopy().number;
  *Reseed();
  EXPECT_EQ(OldCopy().number, number);
  ASSERT_GT(run.Status(run.dr()).last, 0);
  EXPECT_EQ(ValueIn(Scenario::kLog), held.value);
  run.intercept = nullptr;
  run.Await("the old copy's end", [&] { return run.dr().view().settings.branches.all.empty(); });
  AwaitMirrored(run, run.primary());
}

TEST_F(UnfinishedReseed, ASecondIsRefusedIfAFinishedLogMustBeCopiedAgain) {
  run.primary().ChangeSettings([](Settings& settings) { settings.peers[0].filter = {{"{b}"}}; });
  run.RunFor(5s);
  ASSERT_TRUE(FailedWith(Reseed(), Fault::kRefused, "from before an earlier reseed"));
  EXPECT_TRUE(run.dr().view().settings.TakesEntries());
  *run.Attempt(DropBranch(console, OldCopy()));
  *Reseed();
  EXPECT_EQ(ValueIn(OldCopy().LogFor(Scenario::kLog)), held.value);
}

// Whether a second reseed is refused and leaves the site deposed, if the first seed ends while the
// command is suspended after so many steps.
bool IsLeftDeposedByARefusal(size_t steps) {
  Plan plan = MakePlan(Topology::kPair, {1, 2});
  plan.ceiling = kBelowFloor;
  Scenario scenario(plan);
  scenario.RunFor(2s);
  for (Site& site : scenario.sites()) {
    StopAndUpgrade(site);
  }
  scenario.RunFor(10s);
  Site& old = scenario.primary();
  Crowd crowd(scenario);
  scenario.world().fabric().Cut("primary", "dr");
  *crowd.Run(crowd.Promote(scenario.dr(), /*force=*/true));
  scenario.RunFor(1s);
  scenario.world().fabric().Heal();
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = IsOfBatch(message) || message.method == SeedRows::kMethod};
  };
  *crowd.Run(crowd.Rejoin(old, scenario.dr(), /*reseed=*/true));
  Command& again = crowd.Begin(crowd.Rejoin(old, scenario.dr(), /*reseed=*/true), steps);
  scenario.intercept = nullptr;
  scenario.RunFor(15s);
  const Result<> outcome = crowd.Resume(again);
  return FailedWith(outcome, Fault::kRefused, "from before an earlier reseed") &&
         old.view().settings.IsFrozen();
}

TEST(SecondReseed, IsNotRefusedTooLateOnASiteThatCameFromBelowTheFloor) {
  EXPECT_FALSE(std::ranges::any_of(std::views::iota(1, 30), IsLeftDeposedByARefusal));
}

}  // namespace
}  // namespace harbor::simulate
