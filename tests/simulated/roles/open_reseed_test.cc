// What a standby holds while it is reseeded. The test is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

TEST(OpenBug, AReseedLeavesNoSecondCopyUntilItIsWhole) {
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
