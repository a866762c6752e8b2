// A node that writes much gets a landing stream of its own, for as long as it does.

#include "cluster/members/placement/landing_streams.h"
#include "log/commit/collection.h"
#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

class BusyNodes : public LostEtcdTest {
 protected:
  static constexpr size_t kNodes = 6;

  BusyNodes() {
    Plan plan = QuietSite({1, 2}, kNodes);
    plan.logs = 2 * kNodes;
    plan.every_value_bytes = 100;
    plan.options.busy_bytes_per_second = 500;
    Start(plan);
    scenario_->RunFor(3s);
    scenario_->clients().Start(4ms);
  }

  // Batches that go to another node's stream, in a second.
  size_t CountHops() {
    size_t hops = 0;
    scenario_->intercept = [&hops](const Scenario::Message& message) {
      hops += message.method == AppendPieces::kMethod && message.reply == nullptr;
      return Scenario::Fate{};
    };
    scenario_->RunFor(1s);
    scenario_->intercept = nullptr;
    return hops;
  }

  size_t CountBusy() {
    return std::ranges::count_if(site_->view().members,
                                 [](const auto& one) { return one.second.busy; });
  }
};

TEST_F(BusyNodes, CommitWithNoHopUntilTheyAreQuietAgain) {
  const size_t shared = CountHops();
  EXPECT_EQ(ExistingStreams(site_->view()).size(), 2);
  scenario_->RunFor(7s);
  EXPECT_EQ(CountBusy(), kNodes);
  EXPECT_EQ(ExistingStreams(site_->view()).size(), kNodes);
  EXPECT_LT(CountHops(), shared / 4);
  scenario_->clients().Stop();
  scenario_->RunFor(13s);
  EXPECT_EQ(CountBusy(), 0);
  scenario_->Finish();
}

TEST_F(BusyNodes, RecoverFindsTheirStreamsAndMakesNoOthers) {
  scenario_->RunFor(8s);
  const std::vector<LogId> streams = ExistingStreams(site_->view());
  ASSERT_EQ(streams.size(), kNodes);
  // Their last writes are only in those streams.
  CutPower(AllOf(*site_));
  scenario_->clients().Stop();
  LoseEtcdAnd({});
  site_->BootStopped();
  scenario_->RunFor(3s);
  ASSERT_TRUE(scenario_->Attempt(user_->Recover(*site_, ListedNodes(*site_))).ok());
  EXPECT_EQ(ExistingStreams(site_->view()), streams);
  scenario_->Finish();
}

TEST(LargeBatches, GoStraightToWholeCopiesButLandOnACodedSite) {
  const auto lands = [](Code code, size_t value_bytes) {
    Plan plan = QuietSite(code, 7);
    plan.every_value_bytes = value_bytes;
    plan.options.open_log.landing_bytes = 1 * kMiB;
    plan.options.open_log.tail_bytes = 16 * kMiB;
    Scenario scenario(plan);
    scenario.RunFor(3s);
    bool has_landed = false;
    scenario.intercept = [&has_landed](const Scenario::Message& message) {
      has_landed |= AppendsEntries(message) &&
                    IsLandingStream(Unpack<AppendBlocks>(message.request).copy.log);
      return Scenario::Fate{};
    };
    scenario.Write(10);
    scenario.intercept = nullptr;
    return has_landed;
  };
  EXPECT_TRUE(lands({1, 2}, 8 * kKiB));
  EXPECT_FALSE(lands({1, 2}, 64 * kKiB));
  EXPECT_TRUE(lands({3, 2}, 64 * kKiB));
}

}  // namespace
}  // namespace harbor::simulate
