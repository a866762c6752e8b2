#include "log/owner/arrears.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

TEST(Arrears, SilenceOnlySuspendsThem) {
  Arrears arrears(10);
  EXPECT_TRUE(arrears.PutOffReads(5));
  arrears.NoteSilence(5);
  // Not before it knows that no earlier owner was told of a loss.
  EXPECT_TRUE(arrears.PutOffReads(5));
  arrears.NoteLack({});
  EXPECT_FALSE(arrears.PutOffReads(5));
  EXPECT_TRUE(arrears.PutOffReads(6));
  arrears.NoteWord(5);
  EXPECT_TRUE(arrears.PutOffReads(5));
  EXPECT_FALSE(arrears.Remain(10));
}

TEST(Arrears, TheSourcesEndBoundsADoubtUntilItsWordComes) {
  Arrears arrears(kOwesUnknown);
  arrears.NoteLack({});
  arrears.NoteSilence(5);
  EXPECT_FALSE(arrears.PutOffReads(6));
  arrears.NoteSourceEnd(100);
  EXPECT_TRUE(arrears.PutOffReads(6));
  EXPECT_FALSE(arrears.Remain(100));
  arrears.NoteWord(6);
  EXPECT_FALSE(arrears.Remain(6));
}

TEST(Arrears, ANewDoubtNeedsANewAnswer) {
  Arrears arrears;
  EXPECT_FALSE(arrears.Remain(0));
  arrears.NoteSilence(5);
  arrears.Doubt();
  EXPECT_TRUE(arrears.PutOffReads(5));
  arrears.NoteWord(7);
  EXPECT_TRUE(arrears.PutOffReads(6));
  EXPECT_FALSE(arrears.Remain(7));
}

}  // namespace
}  // namespace harbor
