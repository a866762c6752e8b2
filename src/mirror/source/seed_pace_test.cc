#include "mirror/source/seed_pace.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

TEST(SeedPace, IsQuickOnlyWhileAFifthOfItsTimeIsReading) {
  SeedPace pace;
  Instant now{};
  const auto after_a_period = [&](Duration each_second) {
    for (const Instant end = now + SeedPace::kPeriod; now < end;) {
      pace.NoteRead(each_second, now += 1s);
    }
    return pace.standing(now);
  };
  pace.NoteWanted(now);
  EXPECT_EQ(pace.standing(now), SeedStanding::kHeldBack);
  EXPECT_EQ(after_a_period(200ms), SeedStanding::kQuick);
  EXPECT_EQ(after_a_period(199ms), SeedStanding::kHeldBack);
  EXPECT_EQ(after_a_period(900ms), SeedStanding::kQuick);
}

TEST(SeedPace, ASeedThatIsStuckHoldsNobodyUpForLong) {
  SeedPace pace;
  const Instant start{};
  EXPECT_EQ(pace.standing(start), SeedStanding::kUnknown);
  const Instant later = start + SeedPace::kLapse;
  pace.NoteWanted(start);
  pace.NoteWanted(later);
  EXPECT_EQ(pace.standing(later), SeedStanding::kUnknown);
  pace.NoteAlive(later);
  EXPECT_EQ(pace.standing(later), SeedStanding::kHeldBack);
  pace.NoteNoSeed();
  EXPECT_EQ(pace.standing(start + 24h), SeedStanding::kNone);
}

}  // namespace
}  // namespace harbor
