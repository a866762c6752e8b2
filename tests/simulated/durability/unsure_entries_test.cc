// What a standby below full width may not conclude from an entry that it withholds.

#include <gtest/gtest.h>

#include "mirror/wire/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

// Sets a key if it has a value for it, and otherwise reads it.
struct KeyJob final : Job {
  explicit KeyJob(Bytes own_key, Bytes own_value = "", Duration own_life = 1h)
      : key(std::move(own_key)), value(std::move(own_value)), life(own_life) {}

  void Run(Transaction& data) override {
    if (value.empty()) data.Get(key);
    if (!value.empty()) data.SetString(key, value, data.time().After(life / 1ms));
    data.EndEntry();
  }

  Bytes key;
  Bytes value;
  Duration life;
};

Task<Position> Perform(Node& node, std::shared_ptr<KeyJob> job) {
  const auto log = node.Find(kLog);
  co_return co_await (job->value.empty() ? log->Read(job) : log->Submit(job)).Get();
}

class AWithheldEntry : public testing::Test {
 protected:
  static Plan MakeNarrowPlan(bool landing) {
    Plan plan = MakePlan(Topology::kPair, {1, 2});
    plan.sites[1].nodes = 3;
    plan.options.open_log.heartbeat_interval = 24h;
    plan.options.open_log.extent_bytes = 4 * kMiB;
    plan.options.open_log.landing = landing;
    plan.engine.buffer_bytes = 64 * kMiB;
    plan.expiring_share = 0;  // The sweep of an expired hash would add an entry.
    return plan;
  }

  void Start(bool landing) {
    scenario_.emplace(MakeNarrowPlan(landing));
    for (int i = 0; i < 80; ++i) {
      scenario_->AwaitWatermark(scenario_->Write());
    }
    scenario_->RunFor(3s);
  }

  Result<Position> Try(Site& site, const KeyJob& job) {
    Node& owner = scenario_->Owner(site);
    return scenario_->Attempt(owner.machine.Call(Perform(owner, std::make_shared<KeyJob>(job))));
  }
  Position Set(const KeyJob& job) { return *Try(scenario_->primary(), job); }
  bool IsWithheld(Bytes key) {
    return Try(scenario_->dr(), KeyJob(std::move(key))).Is(Fault::kUnavailable);
  }

  // The next entry reaches no lander, and its stripe in DR's log misses a node. That node dies with
  // the primary, and the owner restarts.
  void TearWhatIsShipped(const std::function<void()>& write) {
    Site& dr = scenario_->dr();
    Node& owner = scenario_->Owner(dr);
    Node& away = &owner == &dr.nodes().front() ? dr.nodes().back() : dr.nodes().front();
    const Position next = scenario_->Status(dr).last + 1;
    bool is_torn = false;
    scenario_->intercept = [&](const Scenario::Message& message) {
      if (message.method == Land::kMethod) {
        return Scenario::Fate{.lost = FirstLandingIn(message) == next};
      }
      const bool tears = message.to.name == away.name() && AppendsEntries(message) &&
                         Unpack<AppendBlocks>(message.request).copy.log == kLog;
      is_torn |= tears;
      return Scenario::Fate{.lost = tears, .delay = message.method == Batch::kMethod ? 500ms : 0ms};
    };
    write();
    scenario_->Await("a stripe", [&] { return is_torn; });
    scenario_->RunFor(20ms);
    for (Node& node : scenario_->primary().nodes()) {
      node.machine.Crash();
    }
    away.machine.Crash();
    dr.Boot(owner);
    scenario_->intercept = nullptr;
    scenario_->RunFor(20s);
  }

  std::optional<Scenario> scenario_;
};

TEST_F(AWithheldEntry, HidesTheKeysOfLandedEntriesAfterIt) {
  Start(/*landing=*/true);
  Position last = 0;
  TearWhatIsShipped([&] {
    Set(KeyJob("statement", "due"));
    scenario_->RunFor(100ms);
    last = Set(KeyJob("payment", "paid"));
  });
  ASSERT_EQ(scenario_->Status(scenario_->dr()).last, last);
  EXPECT_TRUE(IsWithheld("statement"));
  EXPECT_TRUE(IsWithheld("payment"));
  EXPECT_FALSE(IsWithheld("other"));
  scenario_->Finish();
  EXPECT_FALSE(IsWithheld("payment"));
}

TEST_F(AWithheldEntry, ExpiresNoKeyByItsTime) {
  Start(/*landing=*/false);
  Set(KeyJob("token", "old", 100ms));
  scenario_->RunFor(200ms);
  scenario_->AwaitWatermark(Set(KeyJob("lock", "held", 500ms)));
  scenario_->RunFor(2s);
  TearWhatIsShipped([&] { Set(KeyJob("other", "1")); });
  EXPECT_TRUE(IsWithheld("other"));
  EXPECT_TRUE(IsWithheld("lock"));
  EXPECT_FALSE(IsWithheld("token"));
  scenario_->Finish();
  EXPECT_FALSE(IsWithheld("lock"));
}

}  // namespace
}  // namespace harbor::simulate
