#include "log/format/leads.h"

#include <algorithm>
#include <ranges>

#include "log/format/history.h"

namespace harbor {
namespace {

// Smaller differences are noise. Two standbys that follow each other would pass them to and fro.
constexpr int64_t kNoiseMs = 100;
// An heir goes by the stored lead, and one that is too high expires keys early.
constexpr int64_t kMostOverstatedMs = 2;

}  // namespace

std::optional<int64_t> Leads::Of(SpellId spell, const TimeBase& present, int64_t setback_ms) const {
  const auto found = std::ranges::find(known, spell, &Lead::spell);
  if (found == known.end() || !base.IsSameAs(present)) return std::nullopt;
  return found->After(setback_ms);
}

void Leads::Hear(const TimeBase& present, Lead least, std::optional<int64_t> slack_ms,
                 std::span<const SpellId> wanted) {
  if (!base.IsSameAs(present)) *this = {.base = present};
  const auto found = std::ranges::find(known, least.spell, &Lead::spell);
  if (found == known.end()) {
    known.push_back(least);
    // Peers keep telling the others. A fixed order keeps those from taking turns.
    const auto order = [wanted](const Lead& lead) {
      return std::pair(std::ranges::find(wanted, lead.spell), lead.ms);
    };
    if (known.size() > kMost) known.erase(std::ranges::max_element(known, {}, order));
    return;
  }
  const int64_t setback_ms = std::max(found->setback_ms, least.setback_ms);
  const int64_t known_ms = found->After(setback_ms);
  const int64_t heard_ms = least.After(setback_ms);
  const bool is_too_high = slack_ms && known_ms > least.ms + *slack_ms + kNoiseMs;
  *found = {least.spell, is_too_high ? heard_ms : std::max(known_ms, heard_ms), setback_ms};
}

void Leads::Lower(int64_t ms) {
  for (Lead& lead : known) {
    lead.ms -= ms;
  }
}

bool Leads::DifferFrom(const Leads& stored) const {
  return std::ranges::any_of(known, [&](const Lead& lead) {
    const std::optional<int64_t> stored_ms = stored.Of(lead.spell, base, lead.setback_ms);
    return !stored_ms || ruler != stored.ruler || lead.ms > *stored_ms + kNoiseMs ||
           lead.ms < *stored_ms - kMostOverstatedMs;
  });
}

std::vector<SpellId> WantedSpells(const History& history, const Term& present,
                                  std::optional<SpellId> coming) {
  std::vector<SpellId> wanted{present.spell()};
  const auto want = [&wanted](SpellId spell) {
    if (spell != wanted.back()) wanted.push_back(spell);
  };
  if (coming) want(*coming);
  for (const Gap& gap : present.gaps.remembered | std::views::reverse) {
    if (!gap.length_ms) want(gap.spell_before);
  }
  for (const Term& term : history.terms | std::views::reverse) {
    want(term.spell());
  }
  return wanted;
}

}  // namespace harbor
