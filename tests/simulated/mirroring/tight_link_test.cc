// A link that has little to spare, or takes long, carries each byte about once.

#include <gtest/gtest.h>

#include "testkit/simulator/loaded_pair.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

struct Outage {
  uint32_t logs;
  uint64_t load;  // Bytes a second.
  double spare;   // The part of that which the link can carry besides.
  Duration cut;
  double slack = 1.25;  // Over the time that the link needs for the values alone.
};

class TightLink : public testing::TestWithParam<Outage> {};
INSTANTIATE_TEST_SUITE_P(
    , TightLink,
    testing::Values(Outage{64, 320'000, 0.5, 10s}, Outage{5, 1'600'000, 0.27, 2s},
                    Outage{5, 1'600'000, 2, 6s},
                    // The logs' heartbeats and questions take a tenth of this one.
                    Outage{16, 60'000, 0.5, 10s, 1.5}),
    [](const auto& info) {
      return fmt::format("{}LogsAfter{}s", info.param.logs, info.param.cut / 1s);
    });

TEST_P(TightLink, CatchesUpAboutAsFastAsItCanCarry) {
  const auto [logs, load, spare, cut, slack] = GetParam();
  LoadedPair pair(logs, load);
  sim::Fabric& fabric = pair.world().fabric();
  pair.WriteFor(3s);
  const double need = static_cast<double>(load) * pair.CopiesOfEachValue();
  fabric.between_sites.bytes_per_second = static_cast<uint64_t>(need * (1 + spare));
  pair.WriteFor(1s);
  // A link that is down carries nothing, though the fabric would count it as carried.
  const auto count = pair.intercept;
  pair.intercept = [](const Message& message) {
    return Fate{.lost = message.from.site != message.to.site};
  };
  pair.WriteFor(cut);
  pair.intercept = count;
  // A call that was lost has to time out, much as TCP has to send again.
  const Duration pause = pair.WriteUntilALogShips();
  EXPECT_LT(pause, 2500ms);
  const Duration took = pair.WriteUntilLagIsBelow(1s, 60s);
  const double least_seconds = ((cut + pause) / 1.0s) / spare;
  EXPECT_LT(took / 1.0s, slack * least_seconds);
  EXPECT_EQ(pair.forwarded_calls(), 0);
  pair.Finish();
}

TEST(NarrowLink, ThatNarrowsBelowTheLoadIsSentFewCopies) {
  LoadedPair pair(10, 1'000'000);
  pair.WriteFor(3s);
  pair.world().fabric().between_sites.bytes_per_second = 500'000;
  pair.WriteFor(6s);
  pair.world().fabric().between_sites.bytes_per_second = 2'000'000;
  // The backlog needs 3.4 s, and what is already queued still crosses at the old rate.
  EXPECT_LT(pair.WriteUntilLagIsBelow(500ms, 30s), 6s);
  EXPECT_LT(pair.CopiesOfEachValue(), 1.12);
  pair.Finish();
}

// A large batch pays for seconds of the limit. It follows the copy of a small one that is still
// landing, which would have to wait all that time for its own turn.
TEST(RateLimit, HoldingUpACopyIsNotTakenForThePeersSilence) {
  for (const bool lands : {true, false}) {
    SCOPED_TRACE(lands);
    Plan plan = MakePlan();
    plan.ship_bytes_per_second = 64 * kKiB;
    plan.every_value_bytes = 300 * kKiB;
    Scenario scenario(plan);
    scenario.RunFor(8s);
    bool is_landing = false;
    size_t probes = 0;
    scenario.intercept = [&](const Message& message) {
      if (message.method == Probe::kMethod && message.to.site == "dr" && !message.reply) ++probes;
      if (message.method != Land::kMethod || message.reply != nullptr) return Fate{};
      is_landing = true;
      return Fate{.lost = !lands, .delay = 100ms};
    };
    ASSERT_TRUE(scenario.RunUntil([&] { return is_landing; }, 5s));
    const Position last = scenario.Write();
    EXPECT_TRUE(scenario.RunUntil([&] { return scenario.Watermark() >= last; }, lands ? 1s : 6s));
    EXPECT_EQ(probes, 0) << "the conversation was begun again";
    scenario.Finish();
  }
}

class LongLink : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(MillisecondsEachWay, LongLink, testing::Values(300, 500, 700));

TEST_P(LongLink, ShipsWithALagOfAboutItsRoundTripThroughRestarts) {
  const Duration one_way = 1ms * GetParam();
  LoadedPair pair(5, 200'000);
  pair.world().fabric().between_sites.latency = one_way;
  for (Site& site : pair.sites()) {
    SCOPED_TRACE(site.name());
    for (Node& node : site.nodes()) {
      site.Boot(node);
    }
    pair.RunFor(20s);
    pair.WriteFor(5s);
    for (int look = 0; look < 50; ++look) {
      pair.WriteFor(200ms);
      ASSERT_LT(pair.WorstLag(), 2 * one_way + 200ms) << pair.Describe();
    }
  }
  EXPECT_LT(pair.CopiesOfEachValue(), 1.12);
  pair.Finish();
}

TEST_P(LongLink, AndSlowMessagesWithinTheSitesTooLetALogOpenAndShip) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  scenario.intercept = [delay = 1ms * GetParam()](const Message&) { return Fate{.delay = delay}; };
  for (Node& node : scenario.dr().nodes()) {
    scenario.dr().Boot(node);
  }
  scenario.RunFor(1s);
  ASSERT_TRUE(scenario.RunUntil([&] { return scenario.dr().Owner(Scenario::kLog); }, 120s))
      << scenario.Describe();
  const Position written = scenario.Write();
  scenario.AwaitWatermark(written);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
