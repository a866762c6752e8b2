// What one node may conclude from another's word that a peer has caught up.

#include "node/requests/peer_catch_up.h"

#include <gtest/gtest.h>

#include <ranges>

#include "core/runtime/promise.h"
#include "node/messages/log_messages.h"
#include "storage/blocks/messages.h"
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
  const auto held = Start(scope, site.admin().Call(AwaitPeerCatchUp(asker, "dr")));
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

  const auto held = Start(scope, site.admin().Call(AwaitPeerCatchUp(asker, "dr")));
  scenario.RunFor(10s);
  EXPECT_FALSE(held.ready());
  asker.Reset(site.view());
  EXPECT_TRUE(scenario.Attempt(held.Get()).ok());
}

// Many logs on few nodes, all of which answer for their peers.
class PeerCatchUpOfManyLogs : public testing::Test {
 protected:
  static constexpr uint32_t kLogs = 40;

  static Plan ManyLogs() {
    Plan plan = MakePlan();
    plan.logs = kLogs;
    return plan;
  }

  explicit PeerCatchUpOfManyLogs(Plan plan = ManyLogs()) : scenario(std::move(plan)) {
    AwaitMirrored(scenario, site);
    for (Node& node : site.nodes()) {
      const auto entered = node.machine.Enter();
      ServePeerCatchUp(node.core->server(), node.core->logs());
    }
  }

  Future<std::vector<Filter>> Ask(Node& node) {
    return Start(scope, node.machine.Call(AwaitPeerCatchUp(node.core->cluster(), "dr")));
  }

  // The requests of each method, until the nodes have the answers to so many questions each.
  std::map<std::string, size_t> CallsFor(size_t nodes, size_t questions) {
    std::map<std::string, size_t> calls;
    scenario.intercept = [&](const Scenario::Message& message) {
      if (message.reply == nullptr) ++calls[std::string(message.method)];
      return Scenario::Fate{};
    };
    std::vector<Future<std::vector<Filter>>> answers;
    for (size_t i = 0; i < nodes * questions; ++i) {
      answers.push_back(Ask(site.nodes().at(i % nodes)));
      scenario.RunFor(100us);
    }
    scenario.Await("the answers", [&] {
      return std::ranges::all_of(answers, [](const auto& answer) { return answer.ready(); });
    });
    scenario.intercept = nullptr;
    return calls;
  }

  Scenario scenario;
  Site& site = scenario.primary();
  Scope scope;
};

TEST_F(PeerCatchUpOfManyLogs, CallsEachNodeOnceAndNotEachLog) {
  const size_t calls = CallsFor(1, 1)["log.await_watermarks"];
  EXPECT_GT(calls, 1);
  EXPECT_LE(calls, site.nodes().size());
}

// A standby's probes would ask for proofs too, and be counted.
class PeerCatchUpWithoutProbes : public PeerCatchUpOfManyLogs {
 protected:
  static Plan OneWay() {
    Plan plan = ManyLogs();
    plan.sites[1].ships_to.clear();
    return plan;
  }

  PeerCatchUpWithoutProbes() : PeerCatchUpOfManyLogs(OneWay()) {}
};

TEST_F(PeerCatchUpWithoutProbes, SharesItsProofsAmongThoseWhoAsk) {
  const size_t alone = CallsFor(1, 1)[std::string(VouchForOwner::kMethod)];
  const size_t together = CallsFor(site.nodes().size(), 8)[std::string(VouchForOwner::kMethod)];
  EXPECT_GE(alone, kLogs);
  EXPECT_LE(together, 3 * alone);
}

TEST_F(PeerCatchUpOfManyLogs, WaitsForTheSlowestLogThroughItsHandoff) {
  const LogId log{kLogs - 1};
  Node& owner = *site.Owner(log);
  Node& asker = site.nodes().at(&owner == &site.nodes().front() ? 1 : 0);
  scenario.world().fabric().Cut("primary", "dr");
  const Position last = AwaitAnswer(scenario, site, log, Scenario::Request::kBlindWrite);
  const auto held = Ask(asker);
  scenario.RunFor(3s);
  owner.machine.Crash();
  scenario.RunFor(3s);
  EXPECT_FALSE(held.ready());
  scenario.world().fabric().Heal();
  ASSERT_TRUE(scenario.RunUntil([&] { return held.ready(); }, 1min));
  EXPECT_GE(site.Owner(log)->Find(log)->Watermark("dr"), last);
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
  const auto held = Start(scope, site.admin().Call(AwaitPeerCatchUp(asker, "dr")));
  scenario.RunFor(10s);
  EXPECT_FALSE(held.ready());
}

INSTANTIATE_TEST_SUITE_P(Reseed, PeerCatchUpDuringRejoin, testing::Bool());

}  // namespace
}  // namespace harbor::simulate
