// A primary under a pact serves while either the witness or its heir is in reach.

#include "node/fencing/messages.h"
#include "testkit/simulator/upgrades.h"
#include "tests/simulated/witness/three_sites.h"

namespace harbor::simulate {
namespace {

constexpr const char* kWitness = Witnessed::kName;

TEST(Lease, NoCommandFailsWhilePactsAreMadeAndEnded) {
  ThreeSites at;
  at.Must(at.witness.Remove(at.primary, false));
  EXPECT_FALSE(at.dr.view().settings.witness);
  at.Must(at.witness.Set(at.primary, "dr"));
  at.witness.AwaitFence(at.primary);
  at.witness.Restart();
  at.scenario.Await("the pact's end", [&] { return !at.HasPact(); });
  at.witness.AwaitFence(at.primary);
  at.RunFor(2s);
  EXPECT_EQ(at.witness.Obstacle(at.dr), "");
  at.ExpectNoneRefused(at.primary);
  at.crowd.Finish();
}

TEST(Lease, NoCommandFailsIfBothAreLostOneAfterTheOther) {
  for (const auto& [first, second] : {std::pair("dr", kWitness), std::pair(kWitness, "dr")}) {
    SCOPED_TRACE(first);
    ThreeSites at;
    at.Isolate(first);
    at.RunFor(15s);
    EXPECT_FALSE(at.HasPact());
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "does not answer",
                        at.witness.Obstacle(at.primary).value_or(""));
    at.Isolate(second);
    at.RunFor(30s);
    at.fabric().Heal();
    at.witness.AwaitFence(at.primary);
    at.ExpectNoneRefused(at.primary);
    at.crowd.Finish();
  }
}

TEST(Lease, AShortCutLeavesThePactAndTheSettingsAlone) {
  ThreeSites at;
  const auto versions = [&] {
    return std::pair(at.primary.view().settings.version, at.dr.view().settings.version);
  };
  at.RunFor(5s);
  const auto before = versions();
  for (const char* site : {"dr", kWitness}) {
    at.Isolate(site);
    at.RunFor(6s);
    at.fabric().Heal();
    at.RunFor(20s);
  }
  EXPECT_EQ(versions(), before);
  at.ExpectNoneRefused(at.primary);
}

TEST(Lease, APrimaryThatLosesBothStopsUntilEitherIsBack) {
  for (const char* absent : {"dr", kWitness}) {
    SCOPED_TRACE(absent);
    ThreeSites at;
    at.Isolate("primary");
    at.RunFor(3s);
    at.ExpectNoneRefused(at.primary);
    at.RunFor(1s);
    at.ExpectServes(at.primary, false);
    at.RunFor(60s);
    at.ExpectServes(at.primary, false);
    at.fabric().Heal();
    at.Isolate(absent);
    at.RunFor(2s);
    at.ExpectServes(at.primary);
    at.crowd.Finish();
  }
}

TEST(Lease, OnlyForceFreesAPrimaryThatHasLostBoth) {
  ThreeSites at;
  at.Isolate("primary");
  at.MustFail(at.witness.Remove(at.primary, false), "witness remove --force");
  at.MustFail(at.SetPaused("dr", true), "must first end its pact");
  EXPECT_FALSE(at.primary.view().settings.peers.front().paused);
  at.ExpectServes(at.primary, false);
  at.Must(at.witness.Remove(at.primary, true));
  at.ExpectServes(at.primary);
  at.crowd.Finish();
}

TEST(Lease, NeedsNoEtcdAtThePrimary) {
  ThreeSites at;
  at.primary.etcd().down = true;
  at.Isolate("dr");
  at.RunFor(60s);
  EXPECT_TRUE(at.HasPact());
  at.ExpectNoneRefused(at.primary);
  at.primary.etcd().down = false;
  at.crowd.Finish();
}

TEST(Lease, AnyOneNodeInReachOfTheWitnessKeepsAllServing) {
  ThreeSites at;
  for (Node& reached : at.primary.nodes()) {
    SCOPED_TRACE(reached.name());
    at.witness.AwaitFence(at.primary);
    at.fabric().Cut("primary", "dr");
    for (Node& node : at.primary.nodes()) {
      if (&node != &reached) at.fabric().Cut(node.name(), kWitness);
    }
    at.RunFor(20s);
    at.ExpectNoneRefused(at.primary);
    at.fabric().Heal();
    at.RunFor(5s);
  }
}

TEST(Lease, FewNodesCallTheOtherSites) {
  ThreeSites at;
  std::set<std::string> callers;
  at.RunFor(2s);
  at.scenario.intercept = [&](const Scenario::Message& message) {
    if (message.method == RenewLease::kMethod && message.to.site == kWitness) {
      callers.insert(message.from.name);
    }
    return Scenario::Fate{};
  };
  at.RunFor(30s);
  EXPECT_EQ(callers.size(), 3);
  EXPECT_GT(at.primary.nodes().size(), 3);
  at.scenario.intercept = nullptr;
}

TEST(Lease, APrimaryThatRestartsServesOnlyIfItIsRenewed) {
  ThreeSites at;
  at.Isolate("primary");
  for (Node& node : at.primary.nodes()) {
    node.machine.LosePower();
  }
  at.witness.TakeTally(at.primary);
  at.primary.BootStopped();
  at.RunFor(30s);
  const Witnessed::Tally tally = at.witness.TakeTally(at.primary);
  EXPECT_EQ(tally.accepted, 0);
  EXPECT_GT(tally.refused, 0);
  at.fabric().Heal();
  at.RunFor(2s);
  at.ExpectServes(at.primary);
  at.crowd.Finish();
}

TEST(Lease, AWitnessWaitsForLevelFour) {
  Plan plan = ThreeSites::PlanOf(Topology::kPair);
  plan.ceiling = kLevelBelow;
  Scenario scenario(plan);
  Crowd crowd(scenario);
  Witnessed witness(scenario, crowd);
  EXPECT_TRUE(crowd.Run(witness.Set(scenario.primary(), "dr")).Is(Fault::kRefused));
  EXPECT_FALSE(scenario.primary().view().settings.witness);
}

}  // namespace
}  // namespace harbor::simulate
