#pragma once

#include <gtest/gtest.h>

#include "cli/operate/peers.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/witnessed.h"

namespace harbor::simulate {

// A primary under an armed pact, its heir "dr", and a witness.
struct ThreeSites {
  static constexpr bool kForce = true;

  // With five nodes, two of the primary's get their leases from the others.
  static Plan PlanOf(Topology topology) {
    Plan plan = MakePlan(topology, {1, 2});
    plan.logs = 3;
    return plan;
  }

  explicit ThreeSites(Topology topology = Topology::kPair, uint64_t seed = 1)
      : scenario(PlanOf(topology), seed) {
    Must(witness.Set(primary, "dr"));
    witness.AwaitFence(primary);
  }

  sim::Fabric& fabric() { return scenario.world().fabric(); }
  void RunFor(Duration time) { scenario.RunFor(time); }
  void Isolate(const std::string& site) {
    for (const char* other : {"primary", "dr", "far", Witnessed::kName}) {
      if (other != site) fabric().Cut(site, other);
    }
  }

  Crowd::Verb Promote(Site& site, bool force = false) { return crowd.Promote(site, force); }
  Crowd::Verb PromoteUnfenced(Site& site, bool force = false) {
    return crowd.Promote(site, force, /*consistent=*/false, /*unfenced=*/true);
  }
  Crowd::Verb SetPaused(const std::string& peer, bool paused) {
    return [this, peer, paused](Command& command) {
      return SetPeerPaused(command.Open(primary), peer, paused);
    };
  }
  void Must(const Crowd::Verb& verb) {
    const Result<> result = crowd.Run(verb);
    EXPECT_TRUE(result.ok()) << result.error().what();
  }
  void MustFail(const Crowd::Verb& verb, const char* words) {
    const Result<> result = crowd.Run(verb);
    ASSERT_FALSE(result.ok()) << words;
    EXPECT_PRED_FORMAT2(testing::IsSubstring, words, result.error().what());
  }

  bool HasPact() { return primary.view().settings.pact.has_value(); }
  void ExpectNoneRefused(Site& site) {
    const Witnessed::Tally tally = witness.TakeTally(site);
    EXPECT_GT(tally.accepted, 0);
    EXPECT_EQ(tally.refused, 0);
  }
  void ExpectServes(Site& site, bool serves = true) {
    witness.TakeTally(site);
    RunFor(2s);
    const Witnessed::Tally tally = witness.TakeTally(site);
    EXPECT_GT(serves ? tally.accepted : tally.refused, 0);
    EXPECT_EQ(serves ? tally.refused : tally.accepted, 0);
  }

  Scenario scenario;
  Site& primary = scenario.primary();
  Site& dr = scenario.dr();
  Crowd crowd{scenario};
  Witnessed witness{scenario, crowd};
};

}  // namespace harbor::simulate
