// A peer that does not answer is dialled by each node, and not by each log.

#include <gtest/gtest.h>

#include "mirror/wire/messages.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr Duration kWatched = 20s;

Plan PlanOf(uint32_t logs) {
  Plan plan = MakePlan();
  plan.logs = logs;
  return plan;
}

// How often each node of DR looks for the primary in a second, once that has crashed.
double DialsPerNodeAndSecond(uint32_t logs, bool promote) {
  Scenario scenario(PlanOf(logs));
  Operator user(scenario);
  AwaitMirrored(scenario, scenario.primary());
  for (Node& node : scenario.primary().nodes()) {
    node.machine.Crash();
  }
  if (promote) user.Complete("promote", [&] { return user.Promote(scenario.dr(), false); });
  size_t dials = 0;
  scenario.intercept = [&](const Scenario::Message& message) {
    dials += CrossesLink(message) && message.method == Locate::kMethod ? 1 : 0;
    return Scenario::Fate{};
  };
  scenario.RunFor(kWatched);
  scenario.intercept = nullptr;
  return static_cast<double>(dials) / scenario.dr().nodes().size() / (kWatched / 1s);
}

TEST(SilentPeer, IsDialledByNodeAfterAPromotion) {
  EXPECT_LT(DialsPerNodeAndSecond(6, /*promote=*/true), 5);
  EXPECT_LT(DialsPerNodeAndSecond(48, /*promote=*/true), 5);
}

TEST(SilentPeer, IsDialledByNodeWhileAStandbyWaits) {
  EXPECT_LT(DialsPerNodeAndSecond(6, /*promote=*/false), 5);
  EXPECT_LT(DialsPerNodeAndSecond(48, /*promote=*/false), 5);
}

std::map<LogId, Position> WriteToEachLog(Scenario& scenario) {
  std::map<LogId, Position> written;
  for (const LogId log : scenario.logs()) {
    written[log] = AwaitAnswer(scenario, scenario.primary(), log, Clients::Request::kBlindWrite);
  }
  return written;
}

bool IsShipped(Scenario& scenario, const std::map<LogId, Position>& written) {
  return std::ranges::all_of(written, [&](const auto& one) {
    return scenario.primary().Owner(one.first)->Find(one.first)->Watermark("dr") >= one.second;
  });
}

TEST(SilentPeer, GetsEveryLogWithinASecondOfACutsEnd) {
  Duration worst{};
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario scenario(PlanOf(8), seed);
    AwaitMirrored(scenario, scenario.primary());
    scenario.world().fabric().Cut("primary", "dr");
    const auto written = WriteToEachLog(scenario);
    scenario.RunFor(30s + scenario.rng().Between(0ms, 3000ms));
    scenario.world().fabric().Heal();
    const Instant healed_at = Now();
    scenario.Await("shipping", [&] { return IsShipped(scenario, written); });
    worst = std::max(worst, Now() - healed_at);
  }
  EXPECT_LT(worst / 1ms, 1000);
}

TEST(SilentPeer, IsFoundAgainThoughTheLinkComesBackVerySlow) {
  for (const Duration delay : {900ms, 1500ms, 3000ms}) {
    Scenario scenario(PlanOf(8));
    AwaitMirrored(scenario, scenario.primary());
    scenario.intercept = [](const Scenario::Message& message) {
      return Scenario::Fate{.lost = CrossesLink(message)};
    };
    const auto written = WriteToEachLog(scenario);
    scenario.RunFor(30s);
    scenario.intercept = [delay](const Scenario::Message& message) {
      return Scenario::Fate{.delay = CrossesLink(message) ? delay : Duration{}};
    };
    EXPECT_TRUE(scenario.RunUntil([&] { return IsShipped(scenario, written); }, 8s + 20 * delay))
        << delay / 1ms;
  }
}

}  // namespace
}  // namespace harbor::simulate
