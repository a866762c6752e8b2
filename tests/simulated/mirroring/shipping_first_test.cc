// A commit is on the link before its replies leave, and the replies never wait for the peer.

#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

// Under a steady stream of writes to all of its logs.
class BusyPair : public Scenario {
 public:
  explicit BusyPair(Plan plan, uint64_t seed = 1) : Scenario(Small(std::move(plan)), seed) {
    AwaitMirrored(*this, primary());
    // Sites note their reign's age when they first meet, which ends their grants.
    RunFor(5s);
    clients().Start(2ms);
    RunFor(1s);
  }

  // The median and the worst, of one client's writes beside the others'.
  std::pair<Duration, Duration> TimeWrites(Duration time) {
    std::vector<Duration> times;
    for (const Instant end = Now() + time; Now() < end;) {
      const Instant began = Now();
      EXPECT_TRUE(TryOnce(primary(), Request::kBlindWrite).ok());
      times.push_back(Now() - began);
    }
    std::ranges::sort(times);
    return {times[times.size() / 2], times.back()};
  }

 private:
  static Plan Small(Plan plan) {
    plan.logs = 3;
    plan.every_value_bytes = 100;
    plan.expiring_share = 0;
    plan.options.open_log.extent_bytes = kMiB;
    plan.options.blocks.journal_bytes = kMiB;
    plan.engine.buffer_bytes = 64 * kMiB;
    return plan;
  }
};

void ExpectNoWriteIsStranded(const Plan& plan) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    BusyPair pair(plan, seed);
    pair.clients().Stop();
    pair.RunFor(20ms);
    const Ledger& ledger = pair.primary().ledger(Scenario::kLog);
    const Position before = ledger.shown();
    pair.Begin(pair.primary(), pair.Owner(pair.primary()), Scenario::Request::kBlindWrite);
    // Not one more event runs after the one that answers.
    ASSERT_TRUE(pair.RunUntil([&] { return ledger.shown() > before; }, 1s));
    const Position last = ledger.shown();
    for (Node& node : pair.primary().nodes()) {
      node.machine.LosePower();
    }
    pair.RunFor(100ms);
    EXPECT_GE(pair.ReadAll(pair.dr()), last) << "seed " << seed;
    pair.Finish();
  }
}

TEST(ShippingFirst, ADisasterAtTheMomentOfAReplyLosesNothing) {
  ExpectNoWriteIsStranded(MakePlan());
}

TEST(ShippingFirst, NorIfTheLogsCommitInTheirOwnStripes) {
  ExpectNoWriteIsStranded(InOwnStripes(MakePlan()));
}

TEST(ShippingFirst, NorIfTheSinksTakeEveryBatch) {
  Plan plan = MakePlan();
  plan.options.open_log.landing = false;
  ExpectNoWriteIsStranded(plan);
}

TEST(ShippingFirst, RepliesWaitForNoLinkAndNoPeer) {
  const std::map<std::string, std::function<void(BusyPair&)>> troubles{
      {"cut", [](BusyPair& pair) { pair.world().fabric().Cut("primary", "dr"); }},
      {"long", [](BusyPair& pair) { pair.world().fabric().between_sites.latency = 150ms; }},
      {"thin", [](BusyPair& pair) { pair.world().fabric().between_sites.bytes_per_second = 9000; }},
      {"paused", [](BusyPair& pair) {
         for (Node& node : pair.dr().nodes()) {
           node.machine.Pause();
         }
       }}};
  for (const auto& [name, strike] : troubles) {
    BusyPair pair(MakePlan());
    const auto [usual, worst] = pair.TimeWrites(3s);
    strike(pair);
    const auto [usual_in_trouble, worst_in_trouble] = pair.TimeWrites(3s);
    EXPECT_LT(usual_in_trouble / 1us, usual * 5 / 4 / 1us) << name;
    // Half of the shortest wait for the peer.
    EXPECT_LT(worst_in_trouble / 1us, (worst + 20ms) / 1us) << name;
  }
}

// The link can carry the entries in rounds, but not each commit's headers too.
TEST(ShippingFirst, ALinkWithNoRoomGetsRoundsUntilItHasRoom) {
  BusyPair pair(MakePlan());
  size_t messages = 0;
  size_t bytes = 0;
  pair.intercept = [&](const Message& message) {
    messages += ShipsEntries(message) ? 1 : 0;
    if (CrossesLink(message) && message.from.site == "primary") bytes += message.request.size();
    return Fate{};
  };
  const auto count_for_a_second = [&] {
    messages = bytes = 0;
    pair.RunFor(1s);
    return messages;
  };
  const size_t with_room = count_for_a_second();
  pair.world().fabric().between_sites.bytes_per_second = bytes * 9 / 10;
  size_t in_all = 0;
  for (int second = 0; second < 20; ++second) {
    in_all += count_for_a_second();
    EXPECT_LT(pair.Status(pair.primary()).peers["dr"].lag_ms, 1000);
  }
  EXPECT_LT(in_all, 20 * with_room * 2 / 3);

  pair.world().fabric().between_sites.bytes_per_second = 0;
  pair.clients().Stop();
  pair.RunFor(64s);
  pair.clients().Start(2ms);
  EXPECT_GT(count_for_a_second(), with_room * 3 / 4);
  pair.Finish();
}

}  // namespace
}  // namespace harbor::simulate
