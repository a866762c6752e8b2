#include "log/takeover/decision.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr std::array kConsents{AcceptedLoss::kNone, AcceptedLoss::kTail, AcceptedLoss::kWholeLog};
constexpr Evidence kSound{
    .has_directory = true, .bears_given_up = true, .has_checkpoint = true, .end = 7, .mark = 7};

using Decisions = std::array<Decision, 3>;
using enum Decision;

Decisions ByConsent(Finding finding) {
  return {Decide(finding, kConsents[0]), Decide(finding, kConsents[1]),
          Decide(finding, kConsents[2])};
}

std::vector<Evidence> AllEvidence() {
  std::vector<Evidence> all;
  for (unsigned bits = 0; bits < 16; ++bits) {
    for (const Position end : {6, 7, 8}) {
      all.push_back({(bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0, (bits & 8) != 0, end, 7});
    }
  }
  return all;
}

TEST(Decision, ALogThatReachesItsMarkIsKeptWhateverTheConsent) {
  Evidence evidence = kSound;
  EXPECT_EQ(ByConsent(Examine(evidence)), (Decisions{kKeep, kKeep, kKeep}));
  evidence.has_checkpoint = false;
  evidence.end = 9;
  EXPECT_EQ(ByConsent(Examine(evidence)), (Decisions{kKeep, kKeep, kKeep}));
}

TEST(Decision, ALogThatEndsBeforeItsMarkOrLacksAStripeNeedsConsent) {
  Evidence before_mark = kSound;
  before_mark.end = 6;
  Evidence torn = kSound;
  torn.lacks_stripe = true;
  for (Evidence evidence : {before_mark, torn}) {
    EXPECT_EQ(ByConsent(Examine(evidence)), (Decisions{kAskForTail, kCutBack, kEmpty}));
    evidence.has_checkpoint = false;
    EXPECT_EQ(ByConsent(Examine(evidence)), (Decisions{kAskForTail, kAskForAll, kEmpty}));
  }
}

TEST(Decision, WithoutConsentNothingIsDroppedAndNoLossIsPassedOver) {
  for (const Evidence& evidence : AllEvidence()) {
    const bool has_all = evidence.has_directory && evidence.bears_given_up &&
                         !evidence.lacks_stripe && evidence.end >= 7;
    EXPECT_EQ(Decide(Examine(evidence), AcceptedLoss::kNone), has_all ? kKeep : kAskForTail);
  }
}

TEST(Decision, ConsentToLoseTheTailNeverEmptiesALog) {
  for (uint8_t finding = 0; finding <= Raw(Finding::kNeverSeeded); ++finding) {
    EXPECT_NE(Decide(Finding{finding}, AcceptedLoss::kTail), kEmpty);
  }
}

TEST(Decision, AnOperatorIsOnlyAskedForMoreThanWasGiven) {
  for (uint8_t finding = 0; finding <= Raw(Finding::kNeverSeeded); ++finding) {
    for (const AcceptedLoss consent : kConsents) {
      const Decision decision = Decide(Finding{finding}, consent);
      EXPECT_EQ(RemedyFor(decision) > consent, Waits(decision) && decision != kAskToRecover);
    }
  }
}

TEST(Decision, APointerInDoubtIsFollowedOnlyWithConsentAndNeverFromABackup) {
  Pointer pointer{.doubt = Pointer::Doubt{"a reason"}};
  EXPECT_EQ(ByConsent(Examine(pointer)), (Decisions{kAskForAll, kAskForAll, kEmpty}));
  pointer.directory.holders.emplace_back();
  EXPECT_EQ(ByConsent(Examine(pointer)), (Decisions{kAskForTail, kKeep, kKeep}));
  pointer.doubt->etcd_is_old = true;
  EXPECT_EQ(ByConsent(Examine(pointer)), (Decisions{kAskToRecover, kAskToRecover, kAskToRecover}));
}

TEST(Decision, ALogThatWasNeverSeededBecomesAPrimaryOnlyIfEmptied) {
  EXPECT_EQ(ByConsent(Finding::kNeverSeeded), (Decisions{kAskForAll, kAskForAll, kEmpty}));
}

}  // namespace
}  // namespace harbor
