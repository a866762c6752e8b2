// A wait rests only on what the peer has said after the call, whenever that arrives.

#include <gtest/gtest.h>

#include "front/resp/session/node.h"
#include "log/commit/collection.h"
#include "mirror/wire/messages.h"
#include "testkit/simulator/payers.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using User = ClientPorts::User;

class LateReceipts : public testing::Test {
 protected:
  static Plan QuietPair() {
    Plan plan = MakePlan();
    plan.sites[1].nodes = 12;
    plan.options.open_log.heartbeat_interval = 24h;
    return plan;
  }

  LateReceipts() { Settle(); }

  void Settle() {
    scenario.intercept = nullptr;
    for (int i = 0; i < 10; ++i) {
      scenario.AwaitWatermark(scenario.Write());
      scenario.RunFor(1s);
    }
  }

  ClientPorts::Replies Send(std::vector<load::Command> commands, User user = User::kPlain) {
    return *scenario.Attempt(ports.Exchange(scenario.Owner(primary), user, std::move(commands)));
  }

  // Yields the name of its entry.
  Bytes Write() {
    return Send({{"MULTI"}, {"SET", "k", "v"}, {"HARBOR.ENTRY", "k"}, {"EXEC"}}).back().At(1).text;
  }

  // The peer's last word is an answer to `method`, which is still on its way at the call.
  void ExpectNoWaitCounts(std::string_view method) {
    for (size_t form = 0; form < 4; ++form) {
      bool has_answered = false;
      scenario.intercept = [&](const Scenario::Message& message) -> Scenario::Fate {
        if (message.from.site == message.to.site) return {};
        if (has_answered) return {.lost = true};
        has_answered = message.from.site == "dr" && message.reply && message.method == method;
        if (has_answered) return {.delay = 300ms};
        return {.lost = method == Batch::kMethod && message.method == Land::kMethod};
      };
      const load::Command waits[] = {
          {"HARBOR.WAIT", "k", "1000", "ENTRY", Write()},
          {"HARBOR.WAIT", "k", "1000", "ERA", resp::EraOf(primary.view().settings)},
          {"HARBOR.WAIT", "k", "1000"},
          {"WAIT", "1", "1000"}};
      scenario.Await("the last answer", [&] { return has_answered; });
      EXPECT_EQ(Send({waits[form]}).at(0).AsInteger(), 0) << form;
      Settle();
      EXPECT_EQ(Send({waits[form]}).at(0).AsInteger(), 1) << form;
    }
  }

  void SetRoundTrip(Duration trip) {
    scenario.world().fabric().between_sites.latency = trip / 2;
    Settle();
  }

  // The mean time of the last command's reply.
  Duration TimeOf(const std::vector<load::Command>& commands, User user, bool writes_first) {
    constexpr int kTimes = 20;
    Duration sum{};
    for (int i = 0; i < kTimes; ++i) {
      scenario.RunFor(137ms);
      if (writes_first) Write();
      const Instant began = Now();
      const load::Reply reply = Send(commands, user).back();
      sum += Now() - began;
      EXPECT_TRUE(reply.text == "OK" || reply.AsInteger() == 1);
    }
    return sum / kTimes;
  }

  Scenario scenario{QuietPair()};
  Site& primary = scenario.primary();
  ClientPorts ports;
};

TEST_F(LateReceipts, OfALanderCountForNoLaterWait) { ExpectNoWaitCounts(Land::kMethod); }
TEST_F(LateReceipts, OfTheSinkCountForNoLaterWait) { ExpectNoWaitCounts(Batch::kMethod); }
TEST_F(LateReceipts, OfAProbeCountForNoLaterWait) { ExpectNoWaitCounts(Probe::kMethod); }

TEST_F(LateReceipts, AWaitBehindAWriteTakesOneRoundTrip) {
  constexpr Duration kTrip = 80ms;
  SetRoundTrip(kTrip);
  const load::Command set = {"SET", "k", "v"};
  const load::Command wait = {"HARBOR.WAIT", "k", "1000"};
  EXPECT_LT(TimeOf({set}, User::kConfirming, false), kTrip * 5 / 4);
  EXPECT_LT(TimeOf({wait}, User::kPlain, true), kTrip * 5 / 4);
  EXPECT_LT(TimeOf({set, wait}, User::kPlain, false), kTrip * 5 / 4);
  EXPECT_LT(TimeOf({{"WAIT", "1", "1000"}}, User::kPlain, true), kTrip * 5 / 4);
}

// Nodes ask each other anew each second.
TEST_F(LateReceipts, AWaitEndsThoughARoundTripTakesOverASecond) {
  SetRoundTrip(1400ms);
  Write();
  EXPECT_EQ(Send({{"WAIT", "1", "5000"}}).at(0).AsInteger(), 1);
}

TEST_F(LateReceipts, APrimaryThatCannotCommitAsksAgainBehindOne) {
  SetRoundTrip(400ms);
  size_t left = primary.nodes().size();
  const Node* owner = &scenario.Owner(primary);
  for (Node& node : primary.nodes()) {
    if (&node == owner || left < primary.plan().code.width()) continue;
    node.machine.Crash();
    --left;
  }
  scenario.RunFor(10s);
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(Send({{"HARBOR.WAIT", "k", "200"}}).at(0).AsInteger(), 0);
    // The probe under way, and then its own. Unasked, the next would leave after 5 s.
    EXPECT_EQ(Send({{"HARBOR.WAIT", "k", "1500"}}).at(0).AsInteger(), 1);
  }
}

}  // namespace
}  // namespace harbor::simulate
