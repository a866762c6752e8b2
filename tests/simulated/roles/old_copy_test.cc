// What a standby holds while it is reseeded.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cli/operate/key_source.h"
#include "core/runtime/promise.h"
#include "node/branches/branch_shedding.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/past_fixture.h"

namespace harbor::simulate {
namespace {

TEST(Reseed, KeepsTheOldCopyUntilTheNewIsWhole) {
  Pasts run(TwoLogs());
  Operator user(run);
  Site& dr = run.dr();
  run.Change(run.primary());
  run.Checkpoint(dr);
  const Pasts::Mark held = run.Change(run.primary());
  AwaitMirrored(run, run.primary());
  run.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == SeedRows::kMethod && !message.reply &&
                                  Unpack<SeedRows>(message.request).route.log == Scenario::kLog};
  };
  for (int time = 0; time < 2; ++time) {
    user.Complete("rejoin", [&] { return user.Rejoin(dr, run.primary(), /*reseed=*/true); });
    run.RunFor(10s);
    CutPower(AllOf(dr));
    dr.BootStopped();
    run.RunFor(10s);
    if (time > 0) {
      dr.etcd().Wipe();
      run.RunFor(5s);
      user.Complete("recover", [&] { return user.Recover(dr, ListedNodes(dr)); });
    }
    ASSERT_EQ(run.Status(dr).last, 0);
    harbor::Site console = Pasts::Console(dr);
    *run.Attempt(console.Refresh());
    const Branch* old = console.settings().branches.Named(kOldCopyBranch);
    ASSERT_NE(old, nullptr);
    KeySource keys(console, old->LogFor(Scenario::kLog), std::vector{Pasts::kKey});
    EXPECT_EQ(run.Attempt(keys.Next())->at(0).part.value, held.value);
  }
  run.intercept = nullptr;
  run.Await("the old copy's end", [&] { return dr.view().settings.branches.all.empty(); });
  EXPECT_GT(run.Status(dr).last, 0);
}

// The old copy is only a branch. The standby's log, which a promotion would serve, is empty.
TEST(OpenBug, AReseedLeavesNoCopyToPromoteUntilItIsWhole) {
  Scenario scenario;
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write(5));
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = ShipsEntries(message) || message.method == "mirror.seed"};
  };
  Scope command;
  std::ignore = Start(command, user.Rejoin(scenario.dr(), scenario.primary(), /*reseed=*/true));
  scenario.RunFor(20s);
  const Position kept = scenario.Status(scenario.dr()).last;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(kept, 5), "kept");
}

}  // namespace
}  // namespace harbor::simulate
