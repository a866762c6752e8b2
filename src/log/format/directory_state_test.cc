#include "log/format/directory_state.h"

#include <gtest/gtest.h>

#include "log/format/unnamed_losses.h"

namespace harbor {
namespace {

TEST(DirectoryState, ATermThatGoesOnAfterAnEmptyOneKeepsItsWidening) {
  const Term seeded{.first = 5, .id = TermId{1}, .tags = {ClusterId{1}}};
  DirectoryState state{.history = {{seeded}}, .widening = Widening{{{"eu:"}}, seeded.first}};
  state.AddTerm({.first = 9, .id = TermId{2}});
  state.AddTerm(seeded);
  EXPECT_EQ(state.history.terms.size(), 1);
  ASSERT_TRUE(state.widening);
  EXPECT_EQ(state.widening->at, seeded.first);
}

TEST(DirectoryState, APromotedFilteredCopyLacksTheOtherKeysOfItsEarlierEntries) {
  DirectoryState state;
  state.origin.filter = {{"eu:"}};
  state.AddTerm({.first = 1, .id = TermId{1}, .tags = {ClusterId{1}}});
  EXPECT_FALSE(state.KeptKeyAt("us:1", 8));
  state.AddTerm({.first = 9, .id = TermId{3}});
  EXPECT_TRUE(state.KeptKeyAt("eu:1", 8));
  EXPECT_FALSE(state.KeptKeyAt("us:1", 8));
  EXPECT_TRUE(state.KeptKeyAt("us:1", 9));
}

TEST(DirectoryState, AnEarlierBranchMayHaveForkedBeforeThisOne) {
  DirectoryState state;
  state.AddTerm({.first = 1, .id = TermId{1}, .era = 1});
  state.fork.emplace().position = 8;
  EXPECT_TRUE(state.MayHaveForkedBy(1));
}

TEST(DirectoryState, AStandbysLogMayHaveForkedWhereNoTermTells) {
  const auto state_with = [](Position oldest, TermId second) {
    DirectoryState state;
    state.AddTerm(
        {.first = oldest, .id = NewTermId({}, 1ULL << 40), .era = 1, .tags = {ClusterId{1}}});
    state.AddTerm({.first = 9, .id = second, .era = 1, .tags = {ClusterId{1}}});
    return state;
  };
  const TermId names_losses = NewTermId({}, 1ULL << 41);
  EXPECT_FALSE(state_with(1, names_losses).MayHaveForkedBy(100));
  EXPECT_TRUE(state_with(4, names_losses).MayHaveForkedBy(5)) << "it has forgotten earlier terms";
  EXPECT_FALSE(state_with(1, TermId{3}).MayHaveForkedBy(8));
  EXPECT_TRUE(state_with(1, TermId{3}).MayHaveForkedBy(9)) << "0.4.0 may have written that term";
}

TEST(DirectoryState, ALogMayHaveForkedFromItsFirstPromotionOrLossOn) {
  for (const Term& fork : {Term{.first = 9, .id = TermId{5}, .era = 2},
                           Term{.first = 9, .id = IdThatNamesLoss(8, 0), .era = 1}}) {
    DirectoryState state;
    state.AddTerm({.first = 1, .id = TermId{1}, .era = 1});
    state.AddTerm({.first = 4, .id = TermId{3}, .era = 1});
    EXPECT_FALSE(state.MayHaveForkedBy(100));
    state.AddTerm(fork);
    state.AddTerm({.first = 20, .id = TermId{7}, .era = fork.era});
    EXPECT_FALSE(state.MayHaveForkedBy(8));
    EXPECT_TRUE(state.MayHaveForkedBy(9));
    EXPECT_TRUE(state.MayHaveForkedBy(100));
  }
}

}  // namespace
}  // namespace harbor
