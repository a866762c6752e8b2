#include "log/execute/carried_lead.h"

#include <ranges>

namespace harbor {

std::optional<Lead> CarryLead(const History& history, const Term& last, WallMs end_ms,
                              const ClusterClock& site) {
  if (last.ruler == site.ruler()) return Lead{last.spell(), last.lead_ms, last.gaps.setback_ms};

  // The last ruler may have died with the last owner. Any earlier one bounds the log's time too.
  std::optional<MsRange> lead;
  const Term* later = &last;
  WallMs left_at_ms = end_ms;
  for (const Term& term : history.terms | std::views::reverse) {
    if (term.first > last.first) continue;
    if (term.spell() != last.spell() || !term.base.IsSameAs(last.base)) break;
    if (term.ruler != later->ruler) left_at_ms = later->ruler_after_ms;
    // A term of an earlier release passes for any ruler's, which is a guess.
    if (term.ruler == RulerId{} && last.ruler != RulerId{}) break;
    later = &term;
    const std::optional<MsRange> ahead = site.RulerAhead(term.ruler, end_ms - last.lead_ms);
    if (!ahead) continue;
    const int64_t drift_ms =
        std::chrono::ceil<std::chrono::milliseconds>(DriftIn(1ms * (end_ms - left_at_ms))) / 1ms;
    const int64_t lost_ms = last.gaps.setback_ms - term.gaps.setback_ms;
    const MsRange found{term.lead_ms + ahead->least_ms - lost_ms - drift_ms,
                        term.lead_ms + ahead->most_ms + drift_ms};
    const MsRange known = lead.value_or(found);
    lead = {std::clamp(found.least_ms, known.least_ms, known.most_ms),
            std::clamp(found.most_ms, known.least_ms, known.most_ms)};
  }
  if (!lead) return std::nullopt;
  return Lead{last.spell(), lead->least_ms, last.gaps.setback_ms + lead->most_ms - lead->least_ms};
}

}  // namespace harbor
