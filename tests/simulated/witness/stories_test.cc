// Random faults and commands beside a witness. WITNESS_SEEDS chooses the seeds.

#include "testkit/simulator/seed_range.h"
#include "tests/simulated/witness/three_sites.h"

namespace harbor::simulate {
namespace {

class Story {
 public:
  Story(Topology topology, uint64_t seed) : at_(topology, seed) {}

  // The same, while the heir may promote itself. Yields how often it did.
  size_t TellWithFailover() {
    at_.Must(at_.witness.SetFailover(at_.primary, FailoverPolicy::Mode::kAutomatic, 20s));
    at_.witness.AwaitFence(at_.primary);
    Tell();
    return at_.witness.failovers();
  }

  // Yields how many promotions were fenced.
  size_t Tell() {
    sim::LinkConditions& link = at_.fabric().between_sites;
    link.duplication = rng_.OneOf({0.0, 0.1});
    link.reordering = rng_.OneOf({0.0, 0.05});
    link.reordering_delay = rng_.OneOf<Duration>({50ms, 3s});
    for (Site& site : at_.scenario.sites()) {
      for (Node& node : site.nodes()) {
        node.machine.loop().SetBootRate(static_cast<int>(rng_.Between(92, 108)));
      }
    }
    for (size_t acts = rng_.Between(6, 16); acts > 0; --acts) {
      rng_.Chance(0.6) ? Strike() : Operate();
      at_.RunFor(rng_.OneOf<Duration>({0ms, 300ms, 2s, 5s, 11s}));
    }
    link.duplication = link.reordering = 0;
    Heal();
    if (rng_.Chance(0.3)) at_.crowd.Bustle();
    at_.crowd.Finish();
    return at_.witness.fenced_promotions();
  }

 private:
  static constexpr size_t kMostSteps = 50;

  Site& AnySite() { return rng_.Pick(at_.scenario.sites()); }
  Site& Leader() {
    Site* leader = at_.crowd.Leader();
    return leader != nullptr ? *leader : AnySite();
  }
  Site& Follower() {
    for (const Site& leader = Leader();;) {
      if (Site& site = AnySite(); &site != &leader) return site;
    }
  }
  std::string AnyEnd() {
    if (rng_.Chance(0.35)) return Witnessed::kName;
    Site& site = AnySite();
    return rng_.Chance(0.2) ? rng_.Pick(site.nodes()).name() : site.name();
  }

  void Heal() {
    at_.fabric().Heal();
    at_.witness.machine().Resume();
    for (Site& site : at_.scenario.sites()) {
      site.etcd().down = false;
      for (Node& node : site.nodes()) {
        node.machine.Resume();
      }
    }
  }

  void Strike() {
    const uint64_t draw = rng_.Below(14);
    const std::string one = AnyEnd();
    const std::string other = AnyEnd();
    Site& site = AnySite();
    if (draw < 3) {
      Heal();
      at_.RunFor(rng_.OneOf<Duration>({0s, 25s}));
    } else if (draw < 6) {
      at_.Isolate(Leader().name());
    } else if (draw < 9) {
      if (one != other) at_.fabric().CutOneWay(one, other);
    } else if (draw < 10) {
      rng_.Chance(0.5) ? at_.witness.Restart() : at_.witness.machine().Pause();
    } else if (draw < 11) {
      site.etcd().down = true;
    } else if (draw < 12) {
      rng_.Pick(site.nodes()).machine.Pause();
    } else {
      rng_.Pick(site.nodes()).machine.Crash();
      site.BootStopped();
    }
  }

  Crowd::Verb DrawVerb() {
    const uint64_t draw = rng_.Below(10);
    Site& leader = Leader();
    Site& follower = Follower();
    if (draw < 5) return at_.Promote(follower, rng_.Chance(0.6));
    if (draw < 6) return at_.crowd.Switchover(leader, follower);
    if (draw < 8) return at_.crowd.Rejoin(follower, leader, false);
    if (draw < 9) return at_.witness.Set(leader, follower.name());
    return [&leader, &follower](Command& command) {
      return PauseAndResume(command.Open(leader), follower.name());
    };
  }

  static Task<> PauseAndResume(harbor::Site& site, std::string peer) {
    co_await SetPeerPaused(site, peer, true);
    co_await SetPeerPaused(site, peer, false);
  }

  void Operate() {
    if (held_ != nullptr && rng_.Chance(0.5)) {
      std::exchange(held_, nullptr)->Resume();
    } else if (rng_.Chance(0.3)) {
      held_ = &at_.crowd.Begin(DrawVerb(), rng_.Between(1, kMostSteps));
    } else {
      std::ignore = at_.crowd.Run(DrawVerb());
    }
  }

  ThreeSites at_;
  sim::Rng& rng_ = at_.scenario.rng();
  Command* held_ = nullptr;
};

void TellStories(size_t (Story::*tell)(), const char* counted) {
  size_t stories = 0;
  size_t fenced = 0;
  for (const uint64_t seed : SeedRange("WITNESS_SEEDS", 40)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ++stories;
    try {
      fenced += (Story(seed % 3 == 0 ? Topology::kFanOut : Topology::kPair, seed).*tell)();
    } catch (const Violation& violation) {
      ADD_FAILURE() << violation.what();
    }
  }
  fmt::print("{} {} in {} stories\n", fenced, counted, stories);
  EXPECT_GE(fenced, stories / 8);
}

TEST(WitnessStories, NoOldPrimaryAcceptsACommandAfterAFencedPromotion) {
  TellStories(&Story::Tell, "fenced promotions");
}

TEST(WitnessStories, FailoversAreFencedAndLoseNoMoreThanAllowed) {
  TellStories(&Story::TellWithFailover, "failovers");
}

}  // namespace
}  // namespace harbor::simulate
