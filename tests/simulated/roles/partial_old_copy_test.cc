// A reseed of a standby of which only some logs hold a copy.

#include <gtest/gtest.h>

#include "cli/operate/branches.h"
#include "cli/operate/key_source.h"
#include "node/branch_shedding.h"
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

}  // namespace
}  // namespace harbor::simulate
