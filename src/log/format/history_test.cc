#include "log/format/history.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

// From pairs of a first position and an id.
History Of(std::initializer_list<std::pair<Position, uint64_t>> terms) {
  History history;
  for (const auto& [first, id] : terms) {
    history.Add({first, TermId{id}});
  }
  return history;
}

TEST(History, FindsTheTermOfAPosition) {
  const History history = Of({{1, 10}, {5, 11}});
  EXPECT_EQ(history.At(0), nullptr);
  EXPECT_EQ(history.IdAt(4), TermId{10});
  EXPECT_EQ(history.IdAt(5), TermId{11});
  EXPECT_EQ(history.EndOfTerm(2, 9), 4);
  EXPECT_EQ(history.EndOfTerm(2, 3), 3);
  EXPECT_EQ(history.EndOfTerm(5, 9), 9);
}

TEST(History, VouchesForNothingThatItHasForgotten) {
  const History history = Of({{5, 11}});
  EXPECT_TRUE(history.Has(0, TermId{}));
  EXPECT_TRUE(history.Has(5, TermId{11}));
  EXPECT_FALSE(history.Has(4, TermId{11}));
  EXPECT_FALSE(history.Has(4, TermId{}));
}

TEST(History, ANewTermReplacesThoseWithNoEntries) {
  const History history = Of({{1, 10}, {5, 11}, {5, 12}});
  EXPECT_EQ(history.terms.size(), 2);
  EXPECT_EQ(history.IdAt(5), TermId{12});
}

TEST(History, ForgetsOnlyManyTermsAndNeverOneThatIsRetained) {
  History history;
  for (Position first = 1; first <= 1000; ++first) {
    history.Add({first, TermId{first}});
  }
  history.ForgetBefore(100);
  EXPECT_EQ(history.terms.front().first, 100);
  history.ForgetBefore(1000);
  EXPECT_EQ(history.terms.size(), 256);
}

TEST(History, CommonPrefixEndsAtAForkOrAtTheShorterLog) {
  const History one = Of({{1, 10}, {5, 11}, {9, 12}});
  const History other = Of({{1, 10}, {5, 11}, {7, 13}});
  EXPECT_EQ(CommonPrefix(one, 20, other, 20), 6);
  EXPECT_EQ(CommonPrefix(other, 20, one, 20), 6);
  EXPECT_EQ(CommonPrefix(one, 3, other, 20), 3);
  EXPECT_EQ(CommonPrefix(one, 20, Of({{5, 11}}), 30), 8);
  EXPECT_EQ(CommonPrefix(one, 20, Of({{1, 99}}), 20), 0);
}

TEST(History, AForkIsUnknownOnlyBelowWhatEitherHasForgotten) {
  const History one = Of({{1, 10}, {5, 11}});
  EXPECT_EQ(LatestFork(one, 20, Of({{1, 10}, {4, 12}}), 20), 3);
  EXPECT_EQ(LatestFork(one, 20, Of({{1, 99}}), 20), 0);
  EXPECT_EQ(LatestFork(one, 20, Of({{9, 12}}), 30), 8);
  EXPECT_EQ(LatestFork(one, 20, Of({{25, 12}}), 30), 20);
  EXPECT_EQ(LatestFork(one, 20, History{{{9, TermId{12}, ClusterId{7}}}}, 30), 0);
}

TEST(History, AnyLaterTermMayNameALoss) {
  History history{{{1, TermId{3}}, {10, IdLike({}, UINT64_MAX)}, {20, TermId{18}}}};
  EXPECT_FALSE(history.HasLossAfter(9));
  history.Add({30, IdLike(IdThatNamesLoss(9, UINT64_MAX), 12345)});
  for (Position position = 0; position < 40; ++position) {
    EXPECT_EQ(history.HasLossAfter(position), position == 9) << position;
  }
}

}  // namespace
}  // namespace harbor
