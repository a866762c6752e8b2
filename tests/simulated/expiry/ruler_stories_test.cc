// Rulers die, pause, are cut off and return at random, and the log changes owners and sites.

#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/seed_range.h"

namespace harbor::simulate {
namespace {

Plan SmallSites() {
  Plan plan = MakePlan(Topology::kChain);
  for (SitePlan& site : plan.sites) {
    site.code = {1, 1};
    site.nodes = 4;
  }
  return plan;
}

class RulerStory : public Clocks {
 public:
  explicit RulerStory(uint64_t seed) : Clocks(SmallSites(), seed), dice_(seed) {
    intercept = [this](const Message& message) {
      if (message.method != "node.clock") return Fate{};
      return fates_[{message.from.name, message.to.name}];
    };
  }
  ~RulerStory() { intercept = nullptr; }

  void Play() {
    for (Site& site : sites()) {
      living_.push_back(&site);
    }
    while (true) {
      for (int events = 0; events < 6; ++events) {
        Disturb(dice_.Chance(0.5) ? writer() : *dice_.Pick(living_));
      }
      if (living_.size() == 1) return;
      Stop(writer(), /*new_boot=*/false);
      living_.pop_front();
      Operator user(*this);
      user.Complete("promote", [&] { return user.Promote(writer(), false); });
    }
  }

 private:
  Site& writer() { return *living_.front(); }

  void Disturb(Site& site) {
    const Duration slowest = dice_.OneOf<Duration>({0ms, 12ms, 12ms, 200ms});
    const double cuts = dice_.OneOf({0.0, 0.0, 0.3});
    for (const Node& from : site.nodes()) {
      for (const Node& to : site.nodes()) {
        fates_[{from.name(), to.name()}] = {.lost = dice_.Chance(cuts),
                                            .delay = dice_.Between(0ms, slowest)};
      }
    }
    Node& first = *std::ranges::min_element(site.nodes(), {}, &Node::id);
    Node& node = *dice_.OneOf({&first, &Owner(site), &dice_.Pick(site.nodes())});
    // A node that starts needs answers.
    const bool pauses = cuts > 0 || dice_.Chance(0.3);
    pauses ? node.machine.Pause() : Stop(node, /*new_boot=*/dice_.Chance(0.7));
    RunFor(3s);
    Watch();
    pauses ? node.machine.Resume() : site.BootStopped();
    RunFor(1s);
    Watch();
  }

  // Every key is to live for a day, so any step ahead shows in what is left of that.
  void Watch() {
    for (size_t looks = dice_.Between(1, 12); looks > 0; --looks) {
      ExpiryJudge::Key key{.asked_ms = WallNow(), .life_ms = 24h / 1ms};
      ExpiryJudge::Sight sight;
      Do(writer(), true, [&](Transaction& data) {
        sight = ExpiryJudge::LookAtAll(data);
        judge_.WriteNext(data, key.life_ms);
        sight.resize(judge_.count());
      });
      key.answered_ms = WallNow();
      judge_.Check({writer().name(), true, 0, key.asked_ms, key.answered_ms}, sight);
      judge_.Wrote(key);
      RunFor(700ms);
    }
  }

  sim::Rng dice_;
  ExpiryJudge judge_{verdict()};
  std::deque<Site*> living_;
  std::map<std::pair<std::string, std::string>, Fate> fates_;
};

TEST(RulerStories, ExpireNoKeyEarly) {
  for (const uint64_t seed : SeedRange("EXPIRY_SEEDS", 10)) {
    try {
      RulerStory(seed).Play();
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
  }
}

}  // namespace
}  // namespace harbor::simulate
