// What a site is left with while a change of role is half done. Each test is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;

// Kills the verb as soon as `is_far_enough` holds.
void RunOnlyUntil(Scenario& scenario, Task<> verb, const std::function<bool()>& is_far_enough) {
  Scope command;
  std::ignore = Start(command, std::move(verb));
  ASSERT_TRUE(scenario.RunUntil(is_far_enough, 30s));
}

TEST(OpenBug, AKilledSwitchoverLeavesWritesPaused) {
  Scenario scenario;
  Operator user(scenario);
  Site& primary = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  RunOnlyUntil(scenario, user.Switchover(primary, scenario.dr()),
               [&] { return !primary.view().settings.TakesWrites(); });
  scenario.RunFor(2min);
  const auto written = scenario.TryOnce(primary, kBlindWrite);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(written.ok()), "written");
}

TEST(OpenBug, AReseedLeavesNoSecondCopyUntilItIsWhole) {
  Scenario scenario;
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write(5));
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = ShipsEntries(message) || message.method == "mirror.seed"};
  };
  RunOnlyUntil(scenario, user.Rejoin(scenario.dr(), scenario.primary(), /*reseed=*/true),
               [until = Now() + 20s] { return Now() >= until; });
  const Position kept = scenario.Status(scenario.dr()).last;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(kept, 5), "kept");
}

}  // namespace
}  // namespace harbor::simulate
