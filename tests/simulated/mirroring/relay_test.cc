// The monitor holds every relayed answer to what the peer's disks have, in every simulation.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/format/formats.h"
#include "mirror/link/bundler.h"
#include "mirror/relay/relay_feed.h"
#include "testkit/simulator/client_ports.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;

bool IsRequest(const Message& message, std::string_view method) {
  return message.method == method && message.reply == nullptr;
}

Plan QuietPair(FormatLevel ceiling = FormatLevel::kNewest) {
  Plan plan = MakePlan();
  plan.sites[1].nodes = 12;
  plan.ceiling = ceiling;
  plan.options.open_log.heartbeat_interval = 24h;
  // Without streams a primary has no relays.
  plan.options.open_log.landing_bytes = LogOptions().landing_bytes;
  return plan;
}

class RelayTest : public testing::Test {
 protected:
  void SetUp() override { AwaitRelaying(); }

  // The highest that any node gives.
  std::optional<Position> Relayed() {
    std::optional<Position> highest;
    for (Node& node : scenario_.primary().nodes()) {
      if (node.core == nullptr) continue;
      const auto known = node.core->logs().relayed()->Find(kLog, "dr");
      if (known) highest = std::max(highest.value_or(0), known->position);
    }
    return highest;
  }

  void AwaitRelaying() {
    for (size_t in_a_row = 0; in_a_row < 10;) {
      const Position last = scenario_.Write();
      scenario_.AwaitWatermark(last);
      scenario_.RunFor(20ms);
      in_a_row = Relayed() == last ? in_a_row + 1 : 0;
      ASSERT_LT(scenario_.world().elapsed(), 60s);
    }
  }

  Node& Relay() {
    Site& site = scenario_.primary();
    return site.node(scenario_.Owner(site).core->logs().relayed()->RelayOf(kLog)->id());
  }

  // Yields a position that is on its way to a lander.
  Position WriteAndShip() {
    Position shipped = 0;
    scenario_.intercept = [&](const Message& message) {
      if (IsRequest(message, Land::kMethod)) {
        shipped = BatchesIn(Unpack<Land>(message.request)).back().chunk.last;
      }
      return Fate{};
    };
    const Position last = scenario_.Write();
    EXPECT_TRUE(scenario_.RunUntil([&] { return shipped >= last; }, 1s));
    scenario_.intercept = nullptr;
    return last;
  }

  // The first stream's next owner finds it shorter than its mark.
  void LoseAStream() {
    Site& dr = scenario_.dr();
    const LogId stream = StateOf(scenario_, dr).grant.streams[0];
    dr.node(dr.view().OwnerOf(stream).node).machine.Crash();
    auto pointer = UnpackMeta<Pointer>(dr.etcd().Get(PointerKey(stream)).value);
    pointer.committed += 1000;
    dr.etcd().Apply({.put = {{PointerKey(stream), PackMeta(pointer)}}});
  }

  Scenario scenario_{QuietPair()};
};

TEST_F(RelayTest, AnswersForAnOwnerThatIsSilentOrDead) {
  for (const bool dies : {false, true}) {
    Node& owner = scenario_.Owner(scenario_.primary());
    const Position last = WriteAndShip();
    ASSERT_LT(scenario_.Watermark(), last);
    dies ? owner.machine.Crash() : owner.machine.Pause();
    EXPECT_TRUE(scenario_.RunUntil([&] { return Relayed() >= last; }, 100ms)) << dies;
    if (!dies) owner.machine.Resume();
    AwaitRelaying();
  }
  scenario_.Finish();
}

TEST_F(RelayTest, TellsClientsAndStatus) {
  ClientPorts ports;
  Node& owner = scenario_.Owner(scenario_.primary());
  Node& relay = Relay();
  const std::string address = relay.core->cluster().view().Find(relay.id())->client_address;
  const auto ask = [&](Node& node, load::Command command) {
    return (*scenario_.Attempt(ports.Exchange(node, ClientPorts::User::kPlain, {command})))[0];
  };
  const load::Reply of_owner = ask(owner, {"HARBOR.RELAYED", "key", "dr"});
  EXPECT_TRUE(of_owner.At(1).Is(load::Reply::Kind::kNil));
  EXPECT_EQ(of_owner.At(3).text, address);

  const Position last = WriteAndShip();
  owner.machine.Pause();
  const load::Reply reply =
      ask(relay, {"HARBOR.RELAYED", "key", "dr", std::to_string(last - 1), "1000"});
  EXPECT_EQ(reply.At(1).AsInteger(), static_cast<int64_t>(last));
  // The bound grows while the owner is silent, since it may have committed more.
  scenario_.RunFor(200ms);
  const std::vector<RelayedWatermark> shown = *relay.core->Status().relayed;
  ASSERT_EQ(shown.size(), 1u);
  EXPECT_EQ(shown[0].position, last);
  EXPECT_GE(shown[0].lag_at_most_ms, reply.At(2).AsInteger() + 199);
  EXPECT_TRUE(ask(relay, {"HARBOR.RELAYED", "key", "nobody"}).IsError());
  owner.machine.Resume();
  scenario_.Finish();
}

TEST_F(RelayTest, MovesNoWatermarkOfTheOwners) {
  const std::optional<Position> before = scenario_.Watermark();
  scenario_.intercept = [](const Message& message) {
    const bool is_receipt = message.method == Land::kMethod && message.reply != nullptr;
    return Fate{.lost = is_receipt || IsRequest(message, Batch::kMethod)};
  };
  const Position last = scenario_.Write();
  EXPECT_TRUE(scenario_.RunUntil([&] { return Relayed() == last; }, 1s));
  scenario_.RunFor(200ms);
  EXPECT_EQ(scenario_.Watermark(), before);
  scenario_.Finish();
}

TEST_F(RelayTest, CountsNothingBeyondAGapOrAcrossARevocation) {
  const Position held_back = scenario_.Status(scenario_.primary()).last + 1;
  scenario_.intercept = [&](const Message& message) {
    if (IsRequest(message, Land::kMethod)) {
      return Fate{.lost = BatchesIn(Unpack<Land>(message.request))[0].chunk.first == held_back};
    }
    return Fate{.delay = IsRequest(message, Batch::kMethod) ? 400ms : 0ms};
  };
  scenario_.Write();
  scenario_.RunFor(30ms);
  scenario_.Write();
  scenario_.RunFor(100ms);
  EXPECT_EQ(Relayed(), held_back - 1);
  scenario_.dr().ChangeSettings([](Settings& settings) { ++settings.version; });
  AwaitRelaying();
  scenario_.Finish();
}

TEST_F(RelayTest, KnowsNothingAfterARestartUntilTheNextBase) {
  Node& relay = Relay();
  scenario_.primary().Boot(relay);
  scenario_.RunFor(2s);
  EXPECT_EQ(Relayed(), std::nullopt);
  AwaitRelaying();
}

TEST_F(RelayTest, LapsesOnceTheLinkIsCut) {
  scenario_.world().fabric().Cut("primary", "dr");
  scenario_.RunFor(kRelayLapse / 2);
  EXPECT_TRUE(Relayed());
  scenario_.RunFor(kRelayLapse / 2);
  EXPECT_EQ(Relayed(), std::nullopt);
  scenario_.Finish();
}

TEST_F(RelayTest, EndsAsSoonAsTheOwnerHearsOfALoss) {
  LoseAStream();
  Duration relayed_at{};
  while (scenario_.Watermark()) {
    if (Relayed()) relayed_at = scenario_.world().elapsed();
    scenario_.Write();
    scenario_.RunFor(20ms);
    ASSERT_LT(scenario_.world().elapsed(), 100s);
  }
  ASSERT_LT(scenario_.world().elapsed(), relayed_at + 100ms) << "it had lapsed before";
  scenario_.RunFor(20ms);
  EXPECT_EQ(Relayed(), std::nullopt);
}

TEST_F(RelayTest, EndsAsSoonAsItsSiteHearsOfAPromotion) {
  Node& relay = Relay();
  const Duration began = scenario_.world().elapsed();
  Operator user(scenario_);
  user.Complete("promote", [&] { return user.Promote(scenario_.dr(), false); });
  scenario_.Await("the news", [&] { return !relay.core->cluster().settings().TakesWrites(); });
  ASSERT_LT(scenario_.world().elapsed(), began + kRelayLapse - 1s) << "it had lapsed before";
  EXPECT_EQ(Relayed(), std::nullopt);
}

TEST(Relay, HearsNothingBeforeTheLevelAllowsIt) {
  Scenario scenario(QuietPair(FormatLevel::kSafeguards));
  size_t landed = 0;
  scenario.intercept = [&](const Message& message) {
    landed += IsRequest(message, Land::kMethod) ? 1 : 0;
    EXPECT_NE(message.method, CopyReceipts::kMethod);
    return Fate{};
  };
  while (landed < 20) {
    scenario.AwaitWatermark(scenario.Write());
    ASSERT_LT(scenario.world().elapsed(), 60s);
  }
}

}  // namespace
}  // namespace harbor::simulate
