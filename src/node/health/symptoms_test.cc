#include "node/health/symptoms.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

TEST(Symptoms, WaitingForCoresStandsOutOnlyIfFellowsHaveSomeToSpare) {
  const auto stands_out = [](Duration own_wait, Duration fellows_wait) {
    Delays own;
    Delays fellow;
    for (int period = 0; period < 50; ++period) {
      own.Add(Symptom::kCpu, 400ms);
      own.core_waits.Add(own_wait);
      fellow.core_waits.Add(fellows_wait);
    }
    return StandsOut(Symptom::kCpu, 15ms, own, std::vector<FellowDelays>(7, fellow));
  };
  EXPECT_TRUE(stands_out(20ms, 100us));
  EXPECT_FALSE(stands_out(20ms, 1ms));
  EXPECT_TRUE(stands_out(1ms, 1ms));
}

TEST(Symptoms, NoDiskStandsOutWhileMostFellowsAreOpeningLogs) {
  const auto stands_out = [](size_t opening) {
    Delays own;
    Delays quick;
    for (int period = 0; period < 16; ++period) {
      own.Add(Symptom::kDisk, 1s);
      quick.Add(Symptom::kDisk, 1ms);
    }
    std::vector<FellowDelays> fellows(7, quick);
    for (size_t i = 0; i < opening; ++i) {
      fellows[i]->opens_logs = true;
    }
    return StandsOut(Symptom::kDisk, 40ms, own, fellows);
  };
  EXPECT_TRUE(stands_out(3));
  EXPECT_FALSE(stands_out(4));
}

TEST(Symptoms, ALullAmongNoisyFellowsMakesNoNodeStandOut) {
  const auto stands_out = [](Duration fellows_before) {
    Delays own;
    Delays fellow;
    for (int period = 0; period < 16; ++period) {
      own.Add(Symptom::kDisk, period < 12 ? 16ms : 110ms);
      fellow.Add(Symptom::kDisk, period < 8 && period % 2 == 0 ? fellows_before : 16ms);
    }
    return StandsOut(Symptom::kDisk, 40ms, own, std::vector<FellowDelays>(7, fellow));
  };
  EXPECT_TRUE(stands_out(16ms));
  EXPECT_FALSE(stands_out(64ms));
}

TEST(Symptoms, NoiseThatHasJustBegunOnFellowsTooMakesNoDiskStandOut) {
  const auto stands_out = [](int periods_between_spikes) {
    Delays own;
    Delays fellow;
    for (int ago = 39; ago >= 0; --ago) {
      own.Add(Symptom::kDisk, ago < 4 ? 110ms : 1ms);
      fellow.Add(Symptom::kDisk, ago % periods_between_spikes == 0 ? 32ms : 1ms);
    }
    return StandsOut(Symptom::kDisk, 40ms, own, std::vector<FellowDelays>(7, fellow));
  };
  EXPECT_TRUE(stands_out(20));
  EXPECT_FALSE(stands_out(100));
}

// All disks are slow in the same twelve periods, but the idle fellows time only the last six.
bool StandsOutAfterASharedBurst(int periods_ago) {
  Delays own;
  Delays fellow;
  for (int ago = 39; ago >= 0; --ago) {
    const int before_end = ago - periods_ago;
    const bool is_slow = before_end >= 0 && before_end < 12;
    own.Add(Symptom::kDisk, is_slow ? 600ms : 1ms);
    const Duration timed = !is_slow ? 1ms : before_end < 2 ? 300ms : 100ms;
    fellow.Add(Symptom::kDisk, is_slow && before_end >= 6 ? Samples::kNone : timed);
  }
  return StandsOut(Symptom::kDisk, 40ms, own, std::vector<FellowDelays>(7, fellow));
}

TEST(Symptoms, ABurstThatIdleFellowsHaveJustTimedMakesNoDiskStandOut) {
  EXPECT_FALSE(StandsOutAfterASharedBurst(0));
}

TEST(Symptoms, AnOldBurstThatIdleFellowsTimedOnlyInPartMakesNoDiskStandOut) {
  EXPECT_FALSE(StandsOutAfterASharedBurst(25));
}

// What a node has in every period.
struct Steady {
  Duration delay = 1ms;
  Duration cpu{};
  Duration turn{};
  Duration writes{};
  Duration queued{};
  Duration quota{};

  Delays Of(Symptom symptom) const {
    Delays delays{.cpu_quota_us = quota / 1us};
    for (int period = 0; period < 50; ++period) {
      delays.Add(symptom, delay);
      delays.work.cpu.Add(cpu);
      delays.work.turns.Add(turn);
      delays.work.writes.Add(writes);
      delays.work.queued.Add(queued);
    }
    return delays;
  }
};

bool IsSlow(Symptom symptom, const Steady& own, const Steady& fellows) {
  return StandsOut(symptom, symptom == Symptom::kDisk ? 40ms : 15ms, own.Of(symptom),
                   std::vector<FellowDelays>(7, fellows.Of(symptom)));
}

TEST(Symptoms, TheLongTurnsOfABusyLoopAreNoFaultOfItsDiskOrNetwork) {
  for (const Symptom symptom : {Symptom::kDisk, Symptom::kNetwork}) {
    EXPECT_FALSE(IsSlow(symptom, {.delay = 120ms, .turn = 30ms}, {}));
    EXPECT_TRUE(IsSlow(symptom, {.delay = 400ms, .turn = 30ms}, {}));
    EXPECT_TRUE(IsSlow(symptom, {.delay = 120ms, .turn = 30ms}, {.turn = 30ms}));
  }
}

TEST(Symptoms, ABurstOfWritesIsNoFaultUnlessFellowsTakeAsManyQuickly) {
  EXPECT_FALSE(IsSlow(Symptom::kDisk, {.delay = 150ms, .writes = 140ms}, {.writes = 10ms}));
  EXPECT_TRUE(IsSlow(Symptom::kDisk, {.delay = 150ms, .writes = 140ms}, {.writes = 140ms}));
  EXPECT_TRUE(IsSlow(Symptom::kDisk, {.delay = 150ms, .writes = 20ms}, {}));
}

TEST(Symptoms, AQuotaIsNoFaultUnlessFellowsHaveRoomUnderTheirs) {
  const Steady throttled{.delay = 60ms, .cpu = 60ms, .queued = 150ms};
  for (const Symptom symptom : {Symptom::kCpu, Symptom::kDisk, Symptom::kNetwork}) {
    EXPECT_FALSE(IsSlow(symptom, throttled, {.cpu = 45ms, .quota = 60ms}));
    EXPECT_TRUE(IsSlow(symptom, throttled, {.cpu = 45ms, .quota = 250ms}));
    EXPECT_TRUE(IsSlow(symptom, throttled, {.cpu = 45ms}));
  }
}

TEST(Symptoms, AQuotaThatAllShareDoesNotExcuseBeingStopped) {
  EXPECT_TRUE(IsSlow(Symptom::kCpu, {.delay = 100ms, .cpu = 45ms, .queued = 2ms},
                     {.cpu = 45ms, .quota = 60ms}));
}

}  // namespace
}  // namespace harbor
