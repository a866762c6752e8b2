// What one node may conclude from another's word that a peer has caught up.

#include "node/peer_catch_up.h"

#include <gtest/gtest.h>

#include <ranges>

#include "core/runtime/promise.h"
#include "node/log_messages.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

TEST(PeerCatchUp, IsNotBelievedByANodeThatHasYetToHearOfALoss) {
  Scenario scenario;
  Site& site = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  Node& owner = scenario.Owner(site);
  ServePeerCatchUp(owner.core->server(), owner.core->logs());
  Cluster asker(site.admin().network(), site.admin().meta(), NodeIdOf("asker"), site.view());
  Scope scope;

  site.ChangeSettings([](Settings& settings) { ++settings.losses; });
  scenario.Await("the owner to hear", [&] { return owner.core->cluster().settings().losses > 0; });
  const Future<Filter> held =
      Start(scope, site.admin().Call(AwaitPeerCatchUp(asker, Scenario::kLog, "dr")));
  scenario.RunFor(10s);
  EXPECT_FALSE(held.ready());
  asker.Reset(site.view());
  EXPECT_TRUE(scenario.Attempt(held.Get()).ok());
}

// `recover` counts on from the last version that a log had bound, so it can give one out again.
TEST(PeerCatchUp, IsNotBelievedByANodeThatHasYetToHearOfARecovery) {
  Scenario scenario;
  Operator user(scenario);
  Site& site = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  View before = site.view();
  before.settings.version += 10;
  const auto members = std::views::values(before.members);
  user.Complete("recover", [&] {
    return user.Recover(site, {members.begin(), members.end()}, /*force=*/true);
  });
  site.ChangeSettings([](Settings& settings) { ++settings.losses; });
  scenario.AwaitWatermark(scenario.Write());
  Node& owner = scenario.Owner(site);
  ServePeerCatchUp(owner.core->server(), owner.core->logs());
  View stale = site.view();
  ASSERT_GT(stale.settings.generation, before.settings.generation);
  stale.settings = before.settings;
  Cluster asker(site.admin().network(), site.admin().meta(), NodeIdOf("asker"), stale);
  Scope scope;

  const Future<Filter> held =
      Start(scope, site.admin().Call(AwaitPeerCatchUp(asker, Scenario::kLog, "dr")));
  scenario.RunFor(10s);
  EXPECT_FALSE(held.ready());
  asker.Reset(site.view());
  EXPECT_TRUE(scenario.Attempt(held.Get()).ok());
}

class PeerCatchUpDuringRejoin : public testing::TestWithParam<bool> {};

TEST_P(PeerCatchUpDuringRejoin, IsNotClaimedByALogThatHasDroppedWrites) {
  Scenario scenario;
  Operator user(scenario);
  Site& site = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = CrossesLink(message)};
  };
  const Position dropped = scenario.Write(10);
  ASSERT_TRUE(scenario.Attempt(user.Promote(scenario.dr(), false)).ok());
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == RewindLog::kMethod && message.reply != nullptr};
  };
  {
    Scope command;
    Start(command, user.Rejoin(site, scenario.dr(), /*reseed=*/GetParam()));
    scenario.Await("the log to go back", [&] { return scenario.Status(site).last < dropped; });
  }
  scenario.RunFor(10s);
  ASSERT_EQ(site.view().settings.demotions, 0);

  Node& owner = scenario.Owner(site);
  ServePeerCatchUp(owner.core->server(), owner.core->logs());
  Cluster asker(site.admin().network(), site.admin().meta(), NodeIdOf("asker"), site.view());
  Scope scope;
  const Future<Filter> held =
      Start(scope, site.admin().Call(AwaitPeerCatchUp(asker, Scenario::kLog, "dr")));
  scenario.RunFor(10s);
  EXPECT_FALSE(held.ready());
}

INSTANTIATE_TEST_SUITE_P(Reseed, PeerCatchUpDuringRejoin, testing::Bool());

}  // namespace
}  // namespace harbor::simulate
