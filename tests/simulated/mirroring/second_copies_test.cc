// A lander that stalls costs little lag, and the copies that see to that take only spare room.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "testkit/simulator/loaded_pair.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kFirstStream{kFirstLandingStream};
constexpr LogId kSecondStream{kFirstLandingStream + 1};
constexpr Duration kRoundTrip = 40ms;

bool LandsIn(const Message& message, LogId stream) {
  return message.method == Land::kMethod && message.reply == nullptr &&
         Unpack<Land>(message.request).stream == stream;
}

Duration LagOfAWrite(Scenario& scenario) {
  const Position last = scenario.Write();
  const Instant began = Now();
  EXPECT_TRUE(scenario.RunUntil([&] { return scenario.Watermark() >= last; }, 10s));
  return Now() - began;
}

TEST(QuietNode, ThatHasJustHedgedALargeBatchStillGetsPastASilentLander) {
  Plan plan = MakePlan();
  plan.sites[1].nodes = 6;
  plan.options.open_log.heartbeat_interval = 24h;
  plan.every_value_bytes = 150 * kKiB;
  plan.expiring_share = 0;
  Scenario scenario(plan);
  for (int i = 0; i < 6; ++i) {
    LagOfAWrite(scenario);
    scenario.RunFor(1s);
  }
  size_t lost = 0;
  for (const LogId silent : {kFirstStream, kSecondStream, kFirstStream, kSecondStream}) {
    scenario.intercept = [&](const Message& message) {
      lost += LandsIn(message, silent) ? 1 : 0;
      return Fate{.lost = LandsIn(message, silent)};
    };
    EXPECT_LT(LagOfAWrite(scenario), 400ms);
    scenario.RunFor(600ms);
  }
  EXPECT_GE(lost, 2);
  scenario.Finish();
}

// The first lander takes no batch for 100 ms in every 1,500. It is never avoided for that long.
class StutteringLander : public LoadedPair {
 public:
  static constexpr uint64_t kLoad = 1'000'000;

  StutteringLander() : LoadedPair(5, kLoad) { WriteFor(3s); }

  void BeginToStutter() {
    intercept = [count = intercept](const Message& message) {
      Fate fate = count(message);
      const Duration left = 100ms - Now().time_since_epoch() % 1500ms;
      if (left > 0s && LandsIn(message, kFirstStream)) fate.delay = left;
      return fate;
    };
  }

  Duration WorstLagFor(Duration time) {
    Duration worst{};
    for (const Instant end = Now() + time; Now() < end;) {
      WriteFor(1ms);
      worst = std::max(worst, WorstLag());
    }
    return worst;
  }

  void LeaveRoomFor(double copies) {
    world().fabric().between_sites.bytes_per_second = static_cast<uint64_t>(kLoad * copies);
  }
};

TEST(EarlyCopies, HideTheStallsOfALanderThatHasStalledAndEndWithThem) {
  StutteringLander pair;
  const auto calm = pair.intercept;
  pair.RestartCounting();
  const Duration healthy = pair.WorstLagFor(3s);
  EXPECT_LT(pair.CopiesOfEachValue(), 1.06);

  pair.BeginToStutter();
  const Duration at_first = pair.WorstLagFor(2s);
  EXPECT_GT(at_first, healthy + kRoundTrip / 2);
  EXPECT_LT(at_first, healthy + kRoundTrip + 15ms);
  EXPECT_LT(pair.WorstLagFor(6s), healthy + 10ms);

  pair.intercept = calm;
  pair.WriteFor(35s);
  pair.RestartCounting();
  pair.WriteFor(3s);
  EXPECT_LT(pair.CopiesOfEachValue(), 1.06);
  pair.Finish();
}

TEST(EarlyCopies, GiveWayOnALinkWithoutRoom) {
  StutteringLander pair;
  pair.LeaveRoomFor(1.3);
  const Duration healthy = pair.WorstLagFor(3s);
  pair.BeginToStutter();
  pair.RestartCounting();
  EXPECT_LT(pair.WorstLagFor(30s), healthy + 200ms);
  EXPECT_LT(pair.CopiesOfEachValue(), 1.2);
  pair.Finish();
}

TEST(EarlyCopies, DoNotSlowCatchingUp) {
  StutteringLander pair;
  pair.LeaveRoomFor(2.5);
  pair.BeginToStutter();
  pair.WriteFor(5s);
  pair.RestartCounting();
  const auto connected = pair.intercept;
  pair.intercept = [](const Message& message) {
    return Fate{.lost = message.from.site != message.to.site};
  };
  pair.WriteFor(6s);
  pair.intercept = connected;
  const Duration pause = pair.WriteUntilALogShips();
  EXPECT_LT(pair.WriteUntilLagIsBelow(500ms, 60s), 1.25 * (6s + pause) / 1.5);
  pair.Finish();
}

TEST(SlowLander, LosesItsSendersToAQuickerOneThoughTheLinkHasNoRoomForBoth) {
  StutteringLander pair;
  pair.LeaveRoomFor(1.5);
  const Duration healthy = pair.WorstLagFor(3s);
  size_t to_slow = 0;
  size_t to_quick = 0;
  pair.intercept = [&, count = pair.intercept](const Message& message) {
    Fate fate = count(message);
    to_quick += LandsIn(message, kSecondStream) ? 1 : 0;
    if (LandsIn(message, kFirstStream)) ++to_slow, fate.delay = 30ms;
    return fate;
  };
  pair.WriteFor(15s);
  to_slow = to_quick = 0;
  EXPECT_LT(pair.WorstLagFor(10s), healthy + 25ms);
  EXPECT_LT(to_slow, to_quick / 10);
  pair.Finish();
}

// Every batch for the log's owner on DR takes so much longer.
void SlowTheSinks(LoadedPair& pair, Duration delay) {
  pair.intercept = [delay, count = pair.intercept](const Message& message) {
    Fate fate = count(message);
    if (message.method == Batch::kMethod && message.reply == nullptr) fate.delay = delay;
    return fate;
  };
}

TEST(SlowSink, DoesNotHoldUpTheBacklogOfAShortCut) {
  LoadedPair pair(5, 2'000'000);
  pair.WriteFor(3s);
  SlowTheSinks(pair, 1s);
  const Instant ends_at = Now() + 1200ms;
  pair.intercept = [ends_at, slow = pair.intercept](const Message& message) {
    Fate fate = slow(message);
    if (CrossesLink(message)) fate.delay += std::max(ends_at - Now(), Duration{});
    return fate;
  };
  pair.WriteFor(1500ms);
  for (int look = 0; look < 20; ++look) {
    ASSERT_LT(pair.WorstLag(), 200ms) << look;
    pair.WriteFor(100ms);
  }
  pair.Finish();
}

TEST(SlowSink, OfABusyLogIsPassedByTheLanders) {
  LoadedPair pair(1, 6'000'000);
  pair.WriteFor(4s);
  const Instant ends_at = Now() + 400ms;
  size_t delayed = 0;
  pair.intercept = [&, count = pair.intercept](const Message& message) {
    Fate fate = count(message);
    if (message.method == Batch::kMethod && message.reply == nullptr && Now() < ends_at) {
      ++delayed;
      fate.delay = ends_at - Now();
    }
    return fate;
  };
  for (int look = 0; look < 50; ++look) {
    pair.WriteFor(10ms);
    ASSERT_LT(pair.WorstLag(), 200ms) << look;
  }
  EXPECT_GT(delayed, 10);
  pair.Finish();
}

TEST(SecondLander, IsCalledNowAndThenSoThatItsConnectionStaysOpen) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  scenario.RunFor(5s);
  const std::string source = scenario.Owner(scenario.primary()).name();
  const std::string lander = scenario.dr().Owner(kSecondStream)->name();
  size_t calls = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.from.name == source && message.to.name == lander && message.reply == nullptr &&
        message.method == Locate::kMethod && Unpack<Locate>(message.request).log == kSecondStream) {
      ++calls;
    }
    return Fate{};
  };
  for (int second = 0; second < 60; ++second) {
    scenario.Write();
    scenario.RunFor(1s);
  }
  EXPECT_GE(calls, 4);
  EXPECT_LE(calls, 7);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
