#include "cli/operate/one_moment.h"

#include <algorithm>

#include "node/time/common_stretch.h"

namespace harbor {
namespace {

// Each term has its own lead, so they are searched one by one, from the last.
Task<Position> LastBefore(Site& site, LogId id, const LogDescription& log, LogSpan span,
                          WallMs steady_ms) {
  while (span.last >= span.first) {
    const Term& term = log.history.TimesAt(span.last);
    auto found = co_await Try(site.CallOwner(FindPositionBefore{id, steady_ms + term.lead_ms}));
    const bool all_later =
        found.Is(Fault::kNotFound) ? term.first >= log.first : *found < term.first;
    if (!all_later) co_return std::min(span.last, *found);
    span.last = term.first - 1;
  }
  co_return span.last;
}

}  // namespace

Task<Moment> FindOneMoment(Site& site, const std::vector<LogDescription>& logs, WallMs chosen_ms) {
  const ReadEntries read = [&site](ReadLogEntries request) { return site.CallOwner(request); };
  const CommonStretch common = co_await FindCommonStretch(logs, read);
  // Logs that an interrupted run has cut already end before the time that it chose.
  const bool is_first_run = chosen_ms == 0;
  if (is_first_run) chosen_ms = co_await LatestCutByOneRuler(logs, common, read);
  Moment moment{chosen_ms, common.date_ms - (common.steady_ms - chosen_ms)};
  auto kept = co_await Try(site.ForEachLog<Position>([&](LogId log) {
    return LastBefore(site, log, logs[Raw(log)], common.spans[Raw(log)], moment.steady_ms);
  }));
  if (kept.Is(Fault::kNotFound) && is_first_run && chosen_ms < common.steady_ms) {
    Fail(Fault::kRefused,
         "the primary's nodes last followed one node's time {} ms before the logs end, and {}; "
         "promote without --consistent",
         common.steady_ms - chosen_ms, kept.error().what());
  }
  moment.kept = std::move(*kept);
  co_return moment;
}

}  // namespace harbor
