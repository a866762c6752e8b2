// "far" got more of the old primary's log than "dr", and goes back. The old primary still has it.

#include <gtest/gtest.h>

#include "mirror/wire/messages.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

void RaceForFar(bool knows_it_is_deposed) {
  Scenario scenario(MakePlan(Topology::kFanOut));
  Operator user(scenario);
  user.SetFarApart();
  Site& old = scenario.primary();
  Site& dr = scenario.dr();
  Site& far = scenario.site("far");
  sim::Fabric& fabric = scenario.world().fabric();
  AwaitMirrored(scenario, old);
  fabric.Cut("primary", "dr");
  scenario.RunFor(100ms);
  const Position fork = scenario.Status(dr).last;
  scenario.AwaitWatermark(scenario.Write(20), "far");
  // So that it hears nothing from "far" either, until that has gone back.
  fabric.Cut("primary", "far");
  user.Complete("promote", [&] { return user.Promote(dr, /*consistent=*/false); });
  if (knows_it_is_deposed) {
    fabric.Heal();
    scenario.Await("its stepping down", [&] { return old.view().settings.IsFrozen(); });
  }

  // The old primary wins the race, since nothing from "dr" arrives.
  scenario.intercept = [](const Scenario::Message& message) {
    const bool is_held = message.from.site == "dr" && message.to.site == "far";
    return Scenario::Fate{.lost = is_held && message.method != Locate::kMethod};
  };
  user.Complete("rejoin", [&] { return user.Rejoin(far, dr, /*reseed=*/false); });
  ASSERT_EQ(user.exported_writes(), 20);
  ASSERT_EQ(old.view().settings.IsFrozen(), knows_it_is_deposed);
  fabric.Heal();
  fabric.Cut("primary", "dr");
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.Status(far).last, fork);

  scenario.intercept = nullptr;
  fabric.Heal();
  // The ledger holds each key to the log of "dr".
  const Position last = scenario.Write(dr);
  scenario.Await("its catching up", [&] { return scenario.Status(far).last >= last; });
  EXPECT_GE(scenario.ReadAll(far), last);
  user.Complete("rejoin", [&] { return user.Rejoin(old, dr, /*reseed=*/false); });
  scenario.Finish(dr);
  user.AuditExports(dr);
}

TEST(OldPrimary, ThatIsDeposedDoesNotShipTheDroppedEntriesAgain) { RaceForFar(true); }
TEST(OldPrimary, ThatHasHeardNothingDoesNotShipTheDroppedEntriesAgain) { RaceForFar(false); }

}  // namespace
}  // namespace harbor::simulate
