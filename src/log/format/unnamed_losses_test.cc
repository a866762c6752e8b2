#include "log/format/unnamed_losses.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr TermId kOld{12345};

// The positions after which a loss may hide, if terms begin at 1, 11, 21 and so on.
std::vector<Position> Doubted(const std::vector<TermId>& ids, Position promoted_at = UINT64_MAX) {
  History history;
  for (const TermId id : ids) {
    const Position first = history.terms.size() * 10 + 1;
    history.Add({.first = first, .id = id, .era = first >= promoted_at ? 2u : 1u});
  }
  std::vector<Position> doubted;
  for (Position position = 0; position < ids.size() * 10; ++position) {
    if (MayHideLossAfter(history, position)) doubted.push_back(position);
  }
  return doubted;
}

TEST(UnnamedLosses, MayHideBetweenOldTermsUntilTheirPrimaryNamesItsLast) {
  using Positions = std::vector<Position>;
  const TermId marked = NewTermId({}, 1ull << 40);
  EXPECT_EQ(Doubted({kOld, kOld, kOld}), (Positions{0, 10, 20}));
  EXPECT_EQ(Doubted({marked, marked}), Positions());
  EXPECT_EQ(Doubted({kOld, kOld, marked}), Positions());
  EXPECT_EQ(Doubted({kOld, kOld, kOld, kOld, IdThatNamesLoss(20, 7), marked}), (Positions{0, 10}));
  EXPECT_EQ(Doubted({kOld, marked, IdThatNamesLoss(20, 7)}), Positions());
  EXPECT_EQ(Doubted({kOld, kOld, marked}, /*promoted_at=*/21), (Positions{0, 10}));
}

TEST(UnnamedLosses, NewIdsKeepWhatTheOldOnesTell) {
  const TermId loss = IdThatNamesLoss(10, 7);
  EXPECT_EQ(IdLike(NewTermId(loss, 99), 0), IdLike(loss, 0));
  for (const TermId id : {kOld, NewTermId({}, 5), loss}) {
    const TermId other = IdThatTellsTheSame(id, 0xabcdef0123456789);
    EXPECT_NE(other, id);
    EXPECT_EQ(Doubted({kOld, other}), Doubted({kOld, id}));
  }
}

}  // namespace
}  // namespace harbor
