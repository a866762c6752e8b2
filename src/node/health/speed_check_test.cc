#include "node/health/speed_check.h"

#include <gtest/gtest.h>

#include <random>

namespace harbor {
namespace {

// Yields how many rounds it took to find the node slow, or 0.
size_t RoundsToShun(const std::function<int()>& own, const std::function<int()>& fellow) {
  std::vector<SpeedRound> rounds;
  while (JudgeSpeed(rounds) == SpeedVerdict::kUndecided) {
    rounds.push_back({own(), {fellow(), fellow(), fellow()}});
  }
  return JudgeSpeed(rounds) == SpeedVerdict::kSlow ? rounds.size() : 0;
}

TEST(SpeedCheck, HalfSpeedAmongQuickFellowsIsFoundInNineRounds) {
  int asked = 0;
  EXPECT_EQ(RoundsToShun([] { return 50; }, [] { return 100; }), 9);
  EXPECT_EQ(RoundsToShun([] { return 50; }, [&] { return ++asked % 10 == 0 ? 50 : 100; }), 9);
  EXPECT_EQ(RoundsToShun([] { return 50; }, [&] { return ++asked % 3 == 0 ? 50 : 100; }), 27);
  EXPECT_EQ(RoundsToShun([] { return 50; }, [] { return 50; }), 0);
}

TEST(SpeedCheck, TimeThatIsStolenFromAllAtRandomMakesNoneSlow) {
  std::mt19937 dice(1);
  const auto robbed = [&] { return dice() % 100 < 45 ? 20 + static_cast<int>(dice() % 50) : 100; };
  int shunned = 0;
  for (int check = 0; check < 50'000; ++check) {
    shunned += RoundsToShun(robbed, robbed) > 0 ? 1 : 0;
  }
  EXPECT_LE(shunned, 10);
}

}  // namespace
}  // namespace harbor
