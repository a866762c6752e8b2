#include "mirror/source/peer_progress.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

using Move = WatermarkMove;

const SinkState kStandby{.takes_entries = true, .last = 5};
const PeerProgress::Answer kAtFive{.shared = 5, .source_takes_writes = true};
const ShipDecision kStream{.next = ShipState::kStreaming, .filter = Filter{}};

TEST(PeerProgress, OnlyAWholeCopyThatWillNotGoBackGetsAWatermark) {
  const auto move_for = [](const SinkState& sink, const PeerProgress::Answer& answer) {
    return PeerProgress().OnAnswer(sink, answer);
  };
  EXPECT_EQ(move_for(kStandby, kAtFive), Move::Set(5));
  EXPECT_EQ(move_for({.takes_entries = true}, {}), Move::Set(0));
  EXPECT_EQ(move_for({.takes_entries = true}, {.needs_seed = true}), Move::Clear());
  EXPECT_EQ(move_for({.takes_entries = true, .last = 5, .seed = {.copying = true}}, kAtFive),
            Move::Clear());
  EXPECT_EQ(move_for({.takes_entries = true, .last = 5, .may_go_back = true}, kAtFive),
            Move::Clear());
  // Another primary promises nothing to a primary, but does to its own standby.
  EXPECT_EQ(move_for({.last = 5}, kAtFive), Move::Clear());
  EXPECT_EQ(move_for({.last = 5}, {.shared = 5}), Move::Set(5));
}

TEST(PeerProgress, ASeededCopyHasNoWatermarkUntilItsLogReachesTheSeedsEnd) {
  PeerProgress progress;
  const SinkState sink{.takes_entries = true, .last = 5, .seed = {.ready_at = 9}};
  EXPECT_EQ(progress.OnAnswer(sink, kAtFive), Move::Clear());
  progress.Follow(kStream);
  EXPECT_EQ(progress.OnReceipt(8), std::nullopt);
  EXPECT_TRUE(progress.seeding());
  EXPECT_EQ(progress.OnReceipt(9), Move::Raise(9));
  EXPECT_FALSE(progress.seeding());
}

TEST(PeerProgress, AnEarlyAnswerShowsNothingBelowWhatTheFormerOwnerMayHave) {
  PeerProgress progress;
  EXPECT_EQ(progress.OnAnswer(kStandby, {.shared = 5, .shown_from = 7}), Move::Clear());
  EXPECT_EQ(progress.promised(), 5);
  progress.Follow(kStream);
  EXPECT_EQ(progress.OnReceipt(6), std::nullopt);
  EXPECT_EQ(progress.OnReceipt(7), Move::Raise(7));
}

TEST(PeerProgress, SilenceKeepsAWatermarkAndDamageOrAnotherHistoryWithdrawsIt) {
  const auto end = [](Fault fault, Obstacle obstacle = Obstacle::kOther) {
    PeerProgress progress;
    if (obstacle != Obstacle::kOther) progress.OnRefusal(obstacle);
    return progress.OnEnd(Error(fault, ""));
  };
  EXPECT_EQ(end(Fault::kTimeout), std::nullopt);
  EXPECT_EQ(end(Fault::kUnreachable), std::nullopt);
  EXPECT_EQ(end(Fault::kRefused, Obstacle::kNeedsSeed), std::nullopt);
  EXPECT_EQ(end(Fault::kCorrupt), Move::Withdraw());
  EXPECT_EQ(end(Fault::kRefused, Obstacle::kFork), Move::Withdraw());
  EXPECT_EQ(end(Fault::kRefused, Obstacle::kStranger), Move::Withdraw());
}

TEST(PeerProgress, NoReceiptCountsOnceItsConversationHasEnded) {
  PeerProgress progress;
  EXPECT_EQ(progress.OnAnswer(kStandby, kAtFive), Move::Set(5));
  progress.Follow(kStream);
  EXPECT_EQ(progress.OnEnd(Done{}), std::nullopt);
  EXPECT_EQ(progress.state(), ShipState::kProbing);
  EXPECT_DEATH(std::ignore = progress.OnReceipt(6), "kStreaming");
}

}  // namespace
}  // namespace harbor
