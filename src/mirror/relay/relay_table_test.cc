#include "mirror/relay/relay_table.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr LogId kLog{3};
constexpr ClusterId kPeer{7};
constexpr GrantId kGrant{Epoch{2}, 1};
constexpr GrantId kNextGrant{Epoch{2}, 2};

class RelayTableTest : public testing::Test {
 protected:
  WallMs Steady() const { return now_.time_since_epoch() / 1ms + 1'000'000; }
  RelayBase Base(Position position, Duration age = 40ms) const {
    return {position, Steady() - age / 1ms, version_};
  }
  void Hear(Position first, Position last, Added<RelayBase> base = {}, GrantId grant = kGrant) {
    table_.Hear(kPeer, {kLog, grant, first, last, std::move(base)}, now_, Steady());
  }
  std::optional<Position> Answer() const {
    const auto known = table_.Find({kLog, kPeer}, version_, now_);
    return known ? std::optional(known->position) : std::nullopt;
  }

  RelayTable table_;
  Instant now_{1h};
  uint64_t version_ = 5;
};

TEST_F(RelayTableTest, AReceiptAloneIsNoWatermark) {
  Hear(1, 4);
  EXPECT_EQ(Answer(), std::nullopt);
}

TEST_F(RelayTableTest, JoinsReceiptsInAnyOrderButNotAcrossAGap) {
  Hear(11, 12, Base(10));
  EXPECT_EQ(Answer(), 12u);
  Hear(20, 25);
  Hear(15, 19);
  Hear(11, 12);
  EXPECT_EQ(Answer(), 12u);
  Hear(12, 14);
  EXPECT_EQ(Answer(), 25u);
}

TEST_F(RelayTableTest, ALaterBaseClosesAGapAndAnEarlierOneLowersNothing) {
  const RelayBase early = Base(2);
  Hear(15, 16, Base(10));
  EXPECT_EQ(Answer(), 10u);
  Hear(17, 18, Base(14));
  EXPECT_EQ(Answer(), 18u);
  Hear(3, 4, early);
  EXPECT_EQ(Answer(), 18u);
}

// A revocation drops what lies beyond a gap, and a loss may have dropped the rest.
TEST_F(RelayTableTest, NothingOfOneGrantCountsUnderAnother) {
  Hear(11, 12, Base(10));
  Hear(15, 16);
  Hear(13, 14, {}, kNextGrant);
  EXPECT_EQ(Answer(), 12u);
  Hear(6, 14, Base(5), kNextGrant);
  EXPECT_EQ(Answer(), 14u);
  Hear(15, 16, Base(14));
  EXPECT_EQ(Answer(), 14u);
  Hear(4, 4, Base(3), {Epoch{3}, 0});
  EXPECT_EQ(Answer(), 4u);
}

TEST_F(RelayTableTest, OnlyABasePutsOffTheLapse) {
  Hear(11, 12, Base(10, 1s));
  now_ += kRelayLapse - 1001ms;
  Hear(13, 14);
  EXPECT_EQ(table_.Find({kLog, kPeer}, version_, now_)->lag_at_most, kRelayLapse - 1ms);
  EXPECT_EQ(table_.Sweep(now_).size(), 1u);
  now_ += 1ms;
  EXPECT_EQ(Answer(), std::nullopt);
  EXPECT_TRUE(table_.Sweep(now_).empty());
}

TEST_F(RelayTableTest, TakesNoBaseThatHasLapsedOnItsWayOrIsFromTheFuture) {
  Hear(11, 12, Base(10, kRelayLapse));
  Hear(11, 12, Base(10, -1s));
  EXPECT_EQ(Answer(), std::nullopt);
}

TEST_F(RelayTableTest, NoBaseFromBeforeAnEndBringsAnAnswerBack) {
  const RelayBase late = Base(12, 0ms);
  Hear(11, 12, Base(10));
  table_.End({kLog, kPeer}, now_);
  for (const Instant end = now_ + 2 * kRelayLapse; now_ < end; now_ += 10ms) {
    Hear(13, 14, late, kNextGrant);
    table_.Sweep(now_);
    ASSERT_EQ(Answer(), std::nullopt);
  }
  Hear(3, 4, Base(2), kNextGrant);
  EXPECT_EQ(Answer(), 4u);
}

TEST_F(RelayTableTest, AnswersOnlyUnderTheSettingsOfItsBase) {
  const RelayBase late = Base(12);
  Hear(11, 12, Base(10));
  ++version_;
  Hear(13, 14, late);
  EXPECT_EQ(Answer(), std::nullopt);
  Hear(8, 9, Base(7));
  EXPECT_EQ(Answer(), 9u);
  EXPECT_FALSE(table_.Find({kLog, ClusterId{8}}, version_, now_));
}

}  // namespace
}  // namespace harbor
