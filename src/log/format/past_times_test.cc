#include "log/format/past_times.h"

#include "testkit/fakes/test_errors.h"

namespace harbor {
namespace {

std::pair<WallMs, int64_t> Ago(const Gaps& gaps, int64_t age_ms) {
  const LogMoment moment = MomentOfAge(gaps, 3000, age_ms);
  return {moment.time_ms, moment.into_gap_ms};
}

TEST(MomentOfAge, CountsMeasuredGapsAndStopsAtAnOpenOne) {
  const Gaps gaps{.remembered = {{.at_ms = 1000}, {.at_ms = 2000, .length_ms = 500}}};
  EXPECT_EQ(Ago(gaps, 900), std::pair(2100L, 0L));
  EXPECT_EQ(Ago(gaps, 1100), std::pair(2000L, 400L));
  EXPECT_EQ(Ago(gaps, 1600), std::pair(1900L, 0L));
  EXPECT_THROW(Ago(gaps, 2600), Error);
}

TEST(MomentOfAge, IsUnknownBetweenGapsThatWereMeasuredTogether) {
  const Gaps gaps{.remembered = {{.at_ms = 1000, .length_ms = 500},
                                 {.at_ms = 2000, .length_ms = 0, .shared_ms = 500}}};
  EXPECT_EQ(Ago(gaps, 900), std::pair(2100L, 0L));
  EXPECT_THROW(Ago(gaps, 1100), Error);
  EXPECT_THROW(Ago(gaps, 2400), Error);
  EXPECT_EQ(Ago(gaps, 2600), std::pair(900L, 0L));
}

CutSide Side(WallMs steady_ms, uint64_t ruler = 1, uint64_t boot = 1) {
  const TimeBase base{.revision = static_cast<int64_t>(boot), .id = boot};
  return {{.base = base, .ruler = RulerId{ruler}}, steady_ms};
}

bool AreOne(CutSide kept, CutSide dropped) {
  return AreOneMoment(
      std::vector<LogCut>{{{1}, Side(10), Side(20)}, {{1}, std::move(kept), std::move(dropped)}});
}

TEST(AreOneMoment, NeedsOneRulerOrABootBetweenWhatIsKeptAndWhatIsDropped) {
  EXPECT_TRUE(AreOne(Side(19), Side(30)));
  EXPECT_FALSE(AreOne(Side(20), Side(30)));
  EXPECT_FALSE(AreOne(Side(5, 2), Side(30)));
  EXPECT_FALSE(AreOne(Side(5), Side(30, 2)));
  EXPECT_TRUE(AreOne(Side(5), Side(1, 2, 2)));
  EXPECT_FALSE(AreOne(Side(1, 2, 2), Side(30, 2, 2)));
}

}  // namespace
}  // namespace harbor
