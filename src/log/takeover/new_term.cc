#include "log/takeover/new_term.h"

#include "log/format/unnamed_losses.h"

namespace harbor {

Term NewTerm(const Settings& settings, const History& history, Position last) {
  const Term* before = history.At(last);
  const Term& times = history.TimesAt(last);
  const bool replaces_one = !history.terms.empty() && history.terms.back().first == last + 1;
  return {.first = last + 1,
          .id = NewTermId(replaces_one ? history.terms.back().id : TermId{}, Random()),
          .founder = before != nullptr ? before->founder : settings.founder(),
          .era = settings.era,
          .stamp = settings.followed.stamp,
          // These spare LogClock a second term if the time simply runs on.
          .lead_ms = times.lead_ms,
          .date_lead_ms = times.date_lead_ms,
          // Another cluster's base is ordered by the revisions of another etcd.
          .base = times.era == settings.era ? times.base : TimeBase{},
          .gaps = times.gaps,
          .ruler = times.ruler,
          .ruler_after_ms = times.ruler_after_ms};
}

Added<TermId> OwnLine(const DirectoryState& state) {
  const Settings& bound = state.settings;
  // A branch begins with its parent's terms.
  if (bound.level < FormatLevel::kContinuity || !bound.TakesWrites() || state.fork ||
      state.history.terms.empty()) {
    return {};
  }
  const Term& last = state.history.terms.back();
  if (!last.tags.empty() || last.era != bound.era || last.stamp != bound.followed.stamp) return {};
  return last.line();
}

bool IsPromotedUnfilled(const LogContext& context, const DirectoryState& state, Position last) {
  const Settings& latest = context.cluster.settings();
  const bool is_bound = state.settings.TakesWrites() && state.settings.era >= latest.era;
  return latest.TakesWrites() && !is_bound &&
         std::ranges::count(latest.unseen, context.claim.log()) > 0 &&
         (last == 0 || !IsWhole(state, last));
}

}  // namespace harbor
