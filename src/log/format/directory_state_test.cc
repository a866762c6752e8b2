#include "log/format/directory_state.h"

#include <gtest/gtest.h>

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
