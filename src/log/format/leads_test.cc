#include "log/format/leads.h"

#include <gtest/gtest.h>

#include "log/format/history.h"

namespace harbor {
namespace {

constexpr SpellId kSpell{1};
constexpr TimeBase kBase{.taken_ms = 5, .id = 1};
constexpr TimeBase kNextBase{.taken_ms = 5, .id = 2};

TEST(Leads, AreVoidUnderAnotherClockThoughItBeganAtTheSameTime) {
  Leads leads;
  leads.Hear(kBase, {kSpell, 7});
  EXPECT_EQ(leads.Of(kSpell, kBase), 7);
  EXPECT_FALSE(leads.Of(kSpell, kNextBase));
  leads.Hear(kNextBase, {SpellId{2}, 8});
  EXPECT_FALSE(leads.Of(kSpell, kNextBase));
}

TEST(Leads, FallOnlyBelowAnUpperBound) {
  Leads leads;
  leads.Hear(kBase, {kSpell, 1000});
  const Leads stored = leads;
  leads.Hear(kBase, {kSpell, 0});
  leads.Hear(kBase, {kSpell, 500}, 450);
  leads.Hear(kBase, {kSpell, 1010});
  EXPECT_EQ(leads.Of(kSpell, kBase), 1010);
  EXPECT_FALSE(leads.DifferFrom(stored));
  leads.Hear(kBase, {kSpell, 500}, 40);
  EXPECT_EQ(leads.Of(kSpell, kBase), 500);
  EXPECT_TRUE(leads.DifferFrom(stored));
}

TEST(Leads, KeepTheLatestSpells) {
  Leads leads;
  for (uint64_t spell = 1; spell <= Leads::kMost + 1; ++spell) {
    leads.Hear(kBase, {SpellId{spell}, -static_cast<int64_t>(spell)});
  }
  const Leads stored = leads;
  leads.Hear(kBase, {kSpell, -1});
  EXPECT_FALSE(leads.Of(kSpell, kBase));
  EXPECT_FALSE(leads.DifferFrom(stored));
}

// Old spells that peers have passed to and fro have the lowest leads.
TEST(Leads, KeepWhatTheLogNeedsHoweverLowTheOthersAre) {
  constexpr SpellId kBeforeGap{2};
  constexpr SpellId kComing{3};
  const Term term{.gaps = {.spell = kSpell, .remembered = {{.spell_before = kBeforeGap}}}};
  const std::vector<SpellId> wanted = WantedSpells({{term}}, term, kComing);
  Leads leads;
  const auto hear_all = [&] {
    for (uint64_t spell = 2 * Leads::kMost; spell > 0; --spell) {
      leads.Hear(kBase, {SpellId{spell}, -static_cast<int64_t>(spell)}, 0, wanted);
    }
  };
  hear_all();
  const Leads stored = leads;
  hear_all();
  EXPECT_FALSE(leads.DifferFrom(stored));
  for (const SpellId spell : {kSpell, kBeforeGap, kComing}) {
    EXPECT_TRUE(leads.Of(spell, kBase));
  }
}

}  // namespace
}  // namespace harbor
