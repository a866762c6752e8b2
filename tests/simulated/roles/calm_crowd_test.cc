// Three sites that all ship to each other. Verbs overlap, but nothing fails and nothing is forced.

#include <gtest/gtest.h>

#include "cli/operate/peers.h"
#include "testkit/simulator/crowd.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/seed_range.h"

namespace harbor::simulate {
namespace {

Plan Mesh() {
  Plan plan = MakePlan(Topology::kFanOut, {1, 2});
  plan.sites[1].ships_to = {"primary", "far"};
  plan.sites[2].ships_to = {"primary", "dr"};
  plan.logs = 2;
  return plan;
}

class CalmCrowd {
 public:
  explicit CalmCrowd(uint64_t seed) : scenario_(Mesh(), seed) {}

  void Run() {
    for (int acts = 0; acts < 4 && !testing::Test::HasFailure(); ++acts) {
      if (scenario_.rng().Chance(0.5)) std::swap(one_, other_);
      scenario_.rng().Chance(0.6) ? PromoteBesideSwitchover() : ReseedBesideStaleStandby();
      scenario_.RunFor(3s);
    }
    crowd_.Finish();
  }

 private:
  // No promotion takes effect.
  void PromoteBesideSwitchover() {
    sim::Rng& rng = scenario_.rng();
    Command& switchover = crowd_.Begin(crowd_.Switchover(*leader_, *one_), 0);
    switchover.Resume();
    scenario_.Await("the pause", [&] { return !leader_->view().settings.TakesWrites(); });
    scenario_.RunFor(rng.Between(0ms, 60ms));
    Site& site = *rng.OneOf({leader_, one_, other_, other_});
    std::ignore = crowd_.Run(crowd_.Promote(site, /*force=*/false));
    EXPECT_TRUE(crowd_.Resume(switchover).ok());
    std::swap(leader_, one_);
    EXPECT_TRUE(leader_->view().settings.TakesWrites());
    EXPECT_TRUE(one_->view().settings.TakesEntries() && other_->view().settings.TakesEntries());
  }

  // Every log of the new copy comes from the primary.
  void ReseedBesideStaleStandby() {
    SetPaused(*other_, true);
    scenario_.RunFor(1s);
    const auto is_filled = [&](LogId log) {
      const std::optional<LogStatus> status = one_->Status(log);
      if (!status || status->last == 0) return false;
      EXPECT_EQ(status->source, leader_->name());
      return true;
    };
    EXPECT_TRUE(crowd_.Run(crowd_.Rejoin(*one_, *leader_, /*reseed=*/true)).ok());
    scenario_.Await("the new copy", [&] {
      return std::ranges::count_if(scenario_.logs(), is_filled) == std::ssize(scenario_.logs());
    });
    SetPaused(*other_, false);
  }

  void SetPaused(const Site& site, bool paused) {
    const auto change = [&](Command& command) {
      return ChangePeer(command.Open(*leader_), site.name(),
                        [paused](Peer& peer) { peer.paused = paused; });
    };
    EXPECT_TRUE(crowd_.Run(change).ok());
  }

  Scenario scenario_;
  Crowd crowd_{scenario_};
  Site* leader_ = &scenario_.primary();
  Site* one_ = &scenario_.dr();
  Site* other_ = &scenario_.site("far");
};

TEST(Crowd, OnThreeHealthySitesDeposesNobodyAndCopiesOnlyFromThePrimary) {
  for (const uint64_t seed : SeedRange("CROWD_SEEDS", 8)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CalmCrowd(seed).Run();
  }
}

}  // namespace
}  // namespace harbor::simulate
