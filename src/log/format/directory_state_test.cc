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

}  // namespace
}  // namespace harbor
