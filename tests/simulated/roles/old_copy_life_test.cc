// When the copy from before a reseed is kept, and when it goes.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cli/operate/branches.h"
#include "cli/operate/key_source.h"
#include "cli/operate/peers.h"
#include "node/branch_shedding.h"
#include "testkit/simulator/crowd.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/past_fixture.h"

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

TEST(OpenBug, ASecondReseedKeepsNoCopyOfWhatAFinishedLogGotSinceTheFirst) {
  Pasts run(TwoLogs());
  Operator user(run);
  run.Change(run.primary());
  AwaitMirrored(run, run.primary());
  run.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == SeedRows::kMethod && !message.reply &&
                                  Unpack<SeedRows>(message.request).route.log != Scenario::kLog};
  };
  const auto reseed = [&] { return user.Rejoin(run.dr(), run.primary(), /*reseed=*/true); };
  user.Complete("rejoin", reseed);
  const Pasts::Mark held = run.Change(run.primary());
  run.RunFor(10s);
  user.Complete("rejoin", reseed);
  harbor::Site console = Pasts::Console(run.dr());
  *run.Attempt(console.Refresh());
  const LogId log = console.settings().branches.Named(kOldCopyBranch)->LogFor(Scenario::kLog);
  KeySource keys(console, log, std::vector{Pasts::kKey});
  const Bytes kept = run.Attempt(keys.Next())->at(0).part.value;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept, held.value), "kept");
}

}  // namespace
}  // namespace harbor::simulate
