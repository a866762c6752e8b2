#include "log/directory/standing.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace harbor {
namespace {

using testing::EndsWith;
using testing::StartsWith;
using Cause = Standing::Stale::Cause;
using Wait = Standing::Searching::Wait;

Standing Writable() {
  Standing standing;
  standing.Become(Standing::Establishing{});
  standing.BecomeWritable();
  return standing;
}

TEST(Standing, AWaitEndsOnlyByItsOwnName) {
  Standing standing;
  EXPECT_FALSE(standing.IsHeldUp());
  standing.Become(Standing::Searching{Wait::kHolders, {NodeId{1}, NodeId{2}}, {"a", "b"}});
  standing.EndWait(Wait::kStreams);
  EXPECT_TRUE(standing.IsHeldUp());
  EXPECT_FALSE(standing.HasLost());
  EXPECT_EQ(standing.Describe(), "waiting for a, b");
  standing.EndWait(Wait::kHolders);
  EXPECT_FALSE(standing.IsHeldUp());
  EXPECT_EQ(standing.Describe(), "");
}

TEST(Standing, ALossOutlastsTheSearchThatLooksAgain) {
  Standing standing;
  standing.NoteLoss({Loss::Kind::kEnd, 5, 9, "etcd"});
  standing.EndWait(Wait::kHolders);
  EXPECT_TRUE(standing.Is<Standing::Lost>());
  EXPECT_THAT(standing.Describe(),
              StartsWith("it is lost after position 5, but etcd knows that 9 was committed"));
  standing.TakeBackLoss();
  EXPECT_TRUE(standing.Is<Standing::Searching>());
}

TEST(Standing, EachLossNamesTheCommandThatEndsIt) {
  for (uint8_t kind = 0; kind <= Raw(Loss::Kind::kCheckpoints); ++kind) {
    Standing standing;
    standing.NoteLoss({Loss::Kind{kind}});
    ASSERT_TRUE(standing.HasLost());
    const bool empties = standing.remedy() == AcceptedLoss::kWholeLog;
    EXPECT_THAT(standing.Describe(), EndsWith(empties ? "accept-loss --empty`" : "accept-loss`"));
  }
}

TEST(Standing, AnOldEtcdIsNoLoss) {
  Standing standing;
  standing.Become(Standing::Stale{Cause::kOldEtcd, "old"});
  EXPECT_FALSE(standing.HasLost());
  EXPECT_THAT(standing.Describe(), EndsWith("`harbor recover --force`"));
  standing.Become(Standing::Stale{Cause::kOtherHistory, "two", AcceptedLoss::kTail});
  EXPECT_TRUE(standing.HasLost());
}

TEST(Standing, AnOpenLogKeepsEachOfItsTroublesUntilThatOneEnds) {
  const Loss loss{.kind = Loss::Kind::kRebuildable, .extents = {CopyId{}}};
  Standing writable = Writable();
  writable.NoteNoSpare("no spare");
  writable.NoteLoss(loss);
  EXPECT_TRUE(writable.Is<Standing::Writable>());
  writable.TakeBackLoss();
  EXPECT_EQ(writable.Describe(), "no spare");
  writable.NoteLoss(loss);
  writable.NoteNoSpare(std::nullopt);
  EXPECT_TRUE(writable.IsHeldUp());
  EXPECT_EQ(writable.LostExtents(), loss.extents);

  Standing read_only;
  read_only.BecomeReadOnly();
  read_only.NoteLoss(loss);
  read_only.TakeBackLoss();
  EXPECT_THAT(read_only.Describe(), EndsWith("only reads are served"));
}

TEST(Standing, AFailureDoesNotHideALoss) {
  Standing standing;
  standing.NoteLoss({Loss::Kind::kNearlyAll});
  standing.BecomeFailed("etcd is down");
  EXPECT_EQ(standing.remedy(), AcceptedLoss::kWholeLog);
  EXPECT_EQ(standing.Describe(), "etcd is down");
}

TEST(StandingDeathTest, ALostLogCannotOpenAndAnOpenOneCannotSearch) {
  Standing lost;
  lost.NoteLoss({Loss::Kind::kStripe});
  EXPECT_DEATH(lost.Become(Standing::Establishing{}), "Searching");
  EXPECT_DEATH(lost.BecomeReadOnly(), "Searching");
  EXPECT_DEATH(Writable().Become(Standing::Searching{}), "IsUndecided");
}

}  // namespace
}  // namespace harbor
