// A cluster that is trusted only to receive neither deposes nor fills those before it.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mirror/loss/recollection.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/crowd.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

TEST(Receiver, ThatIsPromotedChangesNoOtherCluster) {
  for (const Topology topology : {Topology::kFanOut, Topology::kChain}) {
    Scenario scenario(MakePlan(topology, {1, 2}));
    scenario.world().fabric().receivers = {{"primary", "far"}, {"dr", "far"}};
    Crowd crowd(scenario);
    const Reign followed = scenario.dr().view().settings.followed;
    ASSERT_TRUE(crowd.Run(crowd.Promote(scenario.site("far"), /*force=*/true)).ok());
    scenario.RunFor(30s);
    ASSERT_TRUE(scenario.primary().view().settings.TakesWrites());
    EXPECT_EQ(scenario.dr().view().settings.followed, followed);
    EXPECT_EQ(scenario.Status(scenario.dr()).source, "primary");
    scenario.AwaitWatermark(scenario.Status(scenario.primary()).last + 1);
  }
}

TEST(Receiver, RejoinsAfterItsPromotionThoughAnotherSiteFollowedThat) {
  for (const bool reseed : {false, true}) {
    Scenario scenario(MakePlan(Topology::kChain, {1, 2}));
    scenario.world().fabric().receivers = {{"primary", "dr"}, {"primary", "far"}};
    Crowd crowd(scenario);
    Site& primary = scenario.primary();
    *crowd.Run(crowd.Promote(scenario.dr(), /*force=*/true));
    scenario.RunFor(5s);
    *crowd.Run(crowd.Rejoin(scenario.dr(), primary, reseed));
    scenario.RunFor(10s);
    EXPECT_EQ(primary.view().settings.era, 1);
    scenario.AwaitWatermark(scenario.Status(primary).last + 1);
  }
}

TEST(Receiver, WithAPeerRejoinsAfterEachOfSeveralPromotions) {
  Scenario scenario(MakePlan(Topology::kChain, {1, 2}));
  scenario.world().fabric().receivers = {{"primary", "dr"}, {"primary", "far"}};
  Crowd crowd(scenario);
  for (int drill = 0; drill < 3; ++drill) {
    *crowd.Run(crowd.Promote(scenario.dr(), /*force=*/true));
    scenario.RunFor(5s);
    *crowd.Run(crowd.Rejoin(scenario.dr(), scenario.primary(), /*reseed=*/true));
    scenario.RunFor(10s);
    scenario.AwaitWatermark(scenario.Status(scenario.primary()).last + 1);
  }
}

TEST(Receiver, DoesNotLeaveAnothersLaterPromotion) {
  Scenario scenario(MakePlan(Topology::kChain, {1, 2}));
  sim::Fabric& fabric = scenario.world().fabric();
  fabric.receivers = {{"primary", "far"}, {"dr", "far"}};
  Crowd crowd(scenario);
  Site& far = scenario.site("far");
  fabric.Cut("primary", "dr");
  for (Site* site : {&scenario.dr(), &far}) {
    *crowd.Run(crowd.Promote(*site, /*force=*/true));
    scenario.RunFor(5s);
    const Result<> rejoined = crowd.Run(crowd.Rejoin(far, scenario.primary(), /*reseed=*/false));
    EXPECT_TRUE(FailedWith(rejoined, Fault::kRefused, "a later promotion"));
  }
}

// From now on its answers claim more of the primary's entries than there ever were.
void Overstate(Scenario& scenario) {
  constexpr Position kMore = 1000;
  scenario.world().fabric().receivers = {{"primary", "dr"}};
  scenario.intercept = [](const Scenario::Message& message) {
    if (message.from.site != "dr" || message.reply == nullptr || !message.reply->ok()) {
      return Scenario::Fate{};
    }
    Bytes& reply = **message.reply;
    if (message.method == Recall::kMethod) {
      auto answer = Unpack<Recalled>(reply);
      answer.last += kMore;
      reply = Pack(answer);
    } else if (message.method == Probe::kMethod) {
      auto answer = Unpack<SinkState>(reply);
      answer.last += kMore;
      answer.has_source_last = false;
      reply = Pack(answer);
    }
    return Scenario::Fate{};
  };
}

Plan QuietPair() {
  Plan plan = MakePlan();
  plan.options.open_log.heartbeat_interval = 24h;
  return plan;
}

TEST(Receiver, ThatClaimsLostEntriesStopsNoLogThatItHadConfirmed) {
  Scenario scenario(QuietPair());
  scenario.AwaitWatermark(scenario.Write());
  scenario.RunFor(1s);
  Overstate(scenario);
  scenario.RunFor(30s);
  EXPECT_TRUE(scenario.TryOnce(scenario.primary(), Scenario::Request::kBlindWrite).ok());
}

// The primary cannot tell that from the truth, if its disks have forgotten the entries.
TEST(OpenBug, AReceiverThatClaimsLostEntriesKeepsALogClosedAfterARestart) {
  Scenario scenario(QuietPair());
  scenario.AwaitWatermark(scenario.Write());
  Overstate(scenario);
  for (Node& node : scenario.primary().nodes()) {
    node.machine.Crash();
  }
  scenario.primary().BootStopped();
  scenario.RunFor(30s);
  const bool is_served = scenario.primary().Owner(Scenario::kLog) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served) << scenario.Describe(), "was committed");
}

}  // namespace
}  // namespace harbor::simulate
