#include "log/owner/watermarks.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

using Move = WatermarkMove;

TEST(Watermarks, AReceiptOnlyRaisesOneAndAnAnswerMayLowerIt) {
  Watermarks marks;
  EXPECT_TRUE(marks.Move("dr", Move::Raise(0)));
  EXPECT_EQ(marks.Of("dr"), 0);
  EXPECT_TRUE(marks.Move("dr", Move::Raise(7)));
  EXPECT_FALSE(marks.Move("dr", Move::Raise(7)));
  EXPECT_FALSE(marks.Move("dr", Move::Raise(5)));
  EXPECT_EQ(marks.Of("dr"), 7);
  EXPECT_TRUE(marks.Move("dr", Move::Set(5)));
  EXPECT_EQ(marks.Of("dr"), 5);
  EXPECT_EQ(marks.Highest("dr"), 7);
  EXPECT_EQ(marks.Of("audit"), std::nullopt);
}

TEST(Watermarks, AWithdrawnOneIsRememberedAndAClearedOneIsNot) {
  Watermarks marks;
  marks.Move("dr", Move::Set(7));
  for (int i = 0; i < 2; ++i) {
    marks.Move("dr", Move::Withdraw());
    EXPECT_EQ(marks.Of("dr"), std::nullopt);
    EXPECT_EQ(marks.LastConfirmedBy("dr"), 7);
  }
  marks.Move("dr", Move::Clear());
  EXPECT_EQ(marks.LastConfirmedBy("dr"), std::nullopt);
}

TEST(Watermarks, EachMoveEndsASeedsReach) {
  for (const Move move : {Move::Set(1), Move::Raise(1), Move::Clear(), Move::Withdraw()}) {
    Watermarks marks;
    marks.SetSeedReach("dr", 9);
    EXPECT_EQ(marks.SeedReach("dr"), 9);
    EXPECT_EQ(marks.Of("dr"), std::nullopt);
    marks.Move("dr", move);
    EXPECT_EQ(marks.SeedReach("dr"), 0);
  }
}

}  // namespace
}  // namespace harbor
