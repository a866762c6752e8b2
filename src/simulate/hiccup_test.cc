#include <gtest/gtest.h>

#include "blocks/messages.h"
#include "simulate/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr Duration kHiccup = 200ms;

// Enough nodes for a spare that shares only the owner with the open extent.
Plan FiveNodes() {
  Plan plan = QuietSite({1, 2}, 5);
  plan.options.partition.slow_holder = 300ms;
  return plan;
}

Duration TimeOfAWrite(Scenario& scenario) {
  const Instant start = Now();
  scenario.Write();
  return Now() - start;
}

void DelayEntriesTo(Scenario& scenario, const Node& holder) {
  scenario.intercept = [&holder](const Message& message) {
    const bool late = AppendsEntries(message) && message.to.name == holder.machine.name();
    return Fate{.delay = late ? kHiccup : 0ms};
  };
}

TEST(Hiccup, ACommitMovesToTheSpareWithoutBlamingTheHolder) {
  Scenario scenario(FiveNodes());
  scenario.Write();
  scenario.RunFor(1s);
  const Node& holder = *scenario.Holders(scenario.primary())[1];
  DelayEntriesTo(scenario, holder);
  EXPECT_LT(TimeOfAWrite(scenario), kHiccup / 3);
  EXPECT_TRUE(scenario.Owner(scenario.primary()).core->cluster().Healthy(holder.id()));
  scenario.Finish();
}

TEST(Hiccup, TheEntriesSurviveTheOwnersDeathBeforeTheLateBlockArrives) {
  Scenario scenario(FiveNodes());
  scenario.Write();
  scenario.RunFor(1s);
  DelayEntriesTo(scenario, *scenario.Holders(scenario.primary())[1]);
  const Position last = scenario.Write();
  scenario.Owner(scenario.primary()).machine.LosePower();
  EXPECT_EQ(scenario.ReadAll(scenario.primary()), last);
  scenario.Finish();
}

TEST(Hiccup, IsWaitedOutIfTheSpareHasTheSameHolder) {
  Scenario scenario(FiveNodes());
  scenario.Write();
  scenario.RunFor(1s);
  const std::vector<Node*> holders = scenario.Holders(scenario.primary());
  DelayEntriesTo(scenario, scenario.Owner(scenario.primary()));
  EXPECT_GE(TimeOfAWrite(scenario), kHiccup);
  EXPECT_EQ(scenario.Holders(scenario.primary()), holders);
  scenario.Finish();
}

TEST(Hiccup, MovesStayRareWhenEveryCommitHasOne) {
  Scenario scenario(FiveNodes());
  scenario.Write();
  scenario.RunFor(1s);
  const std::string owner = scenario.Owner(scenario.primary()).machine.name();
  std::set<CopyId> extents;
  bool delayed_last = false;
  scenario.intercept = [&](const Message& message) {
    if (!AppendsEntries(message) || message.to.name == owner) return Fate{};
    extents.insert(Unpack<AppendBlocks>(message.request).copy);
    delayed_last = !delayed_last;
    return Fate{.delay = delayed_last ? 100ms : 0ms};
  };
  for (const Instant end = Now() + 10s; Now() < end;) {
    scenario.Write();
  }
  // Four at once, and then one a second.
  EXPECT_GE(extents.size(), 10U);
  EXPECT_LE(extents.size(), 16U);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
