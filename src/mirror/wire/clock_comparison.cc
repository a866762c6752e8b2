#include "mirror/wire/clock_comparison.h"

#include <algorithm>
#include <numeric>

#include "log/owner/open_log.h"

namespace harbor {
namespace {

// Sums of such times cannot overflow.
bool Plausible(int64_t ms) {
  constexpr int64_t kLimit = int64_t{1} << 50;
  return ms > -kLimit && ms < kLimit;
}

bool Plausible(const SiteTime& time) {
  return Plausible(time.steady_ms) && Plausible(time.civil_ms) && Plausible(time.machines_ms) &&
         Plausible(time.base.taken_ms);
}

bool Plausible(const std::vector<Lead>& leads) {
  return leads.size() <= Leads::kMost + 1 && std::ranges::all_of(leads, [](const Lead& lead) {
           return Plausible(lead.ms) && Plausible(lead.setback_ms);
         });
}

// For whole milliseconds. A lead must never gain by being passed on.
constexpr int64_t kMarginMs = 2;
constexpr int64_t kQuickTripMs = 100;
constexpr Duration kQuickTripWait = 15s;

}  // namespace

void ClockComparison::HearSink(const SinkTime& sink, Instant asked_at) {
  ClusterClock& clock = open_log_.context.cluster.clock();
  if (!clock.agreed() || !Plausible(sink.site) || !Plausible(sink.leads) ||
      !Plausible(sink.error_ms) || sink.error_ms < 0) {
    return;
  }
  const int64_t margin_ms = kMarginMs + clock.Error() / 1ms + sink.error_ms;
  const int64_t on_arrival_ms = clock.Steady() - sink.site.steady_ms;
  // Measured last, so that a pause of this process can only widen the bounds.
  const Duration round_trip = Now() - asked_at;
  const int64_t least_ms = on_arrival_ms - round_trip / 1ms - margin_ms;
  const int64_t most_ms = on_arrival_ms + margin_ms;
  if (!ahead_ || !ahead_->own_base.IsSameAs(clock.base()) ||
      !ahead_->sink_base.IsSameAs(sink.site.base) || ahead_->own_ruler != clock.ruler() ||
      ahead_->sink_ruler != sink.ruler) {
    ahead_ = {clock.base(), sink.site.base, clock.ruler(), sink.ruler, least_ms, most_ms};
  }
  // Each round trip bounds the difference, so a slow one leaves good bounds as they are.
  const int64_t drift_ms = drift_.TakeMs(Now());
  ahead_->least_ms = std::clamp(ahead_->least_ms - drift_ms, least_ms, most_ms);
  ahead_->most_ms = std::clamp(ahead_->most_ms + drift_ms, least_ms, most_ms);
  ahead_->heard_at = Now();
  if (!ClocksAgree(ahead_->least_ms, ahead_->most_ms)) return;

  const SiteTime now =
      sink.site.Plus(on_arrival_ms - std::midpoint(ahead_->least_ms, ahead_->most_ms));
  clock.HearPeer(now);
  LogClock& log = open_log_.executor.clock();
  // A gap is measured only once, so it waits for a quick trip, unless the link has none.
  if (ahead_->most_ms - ahead_->least_ms > kQuickTripMs && Now() < ahead_->since + kQuickTripWait)
    return;
  for (const Lead& lead : sink.leads) {
    log.Hear({lead.spell, lead.ms - ahead_->most_ms, lead.setback_ms}, std::nullopt);
  }
  if (log.HasMeasured()) open_log_.executor.Beat();
}

std::optional<SourceTime> ClockComparison::ForSink() const {
  const ClusterClock& clock = open_log_.context.cluster.clock();
  const SiteTime own = clock.Read();
  if (!ahead_ || !ahead_->own_base.IsSameAs(own.base) || ahead_->own_ruler != clock.ruler() ||
      !ClocksAgree(ahead_->least_ms, ahead_->most_ms)) {
    return std::nullopt;
  }
  // The sink may have been out of reach for long.
  const int64_t drift_ms = DriftIn(Now() - ahead_->heard_at) / 1ms;
  const int64_t least_ms = ahead_->least_ms - drift_ms;
  SourceTime time{ahead_->sink_base, own.Plus(least_ms - own.steady_ms),
                  open_log_.executor.clock().KnownLeads(), ahead_->most_ms + drift_ms - least_ms,
                  ahead_->sink_ruler};
  for (Lead& lead : time.leads) {
    lead.ms += least_ms;
  }
  return time;
}

std::optional<SinkTime> TimeForReceipt(OpenLog& open_log) {
  const ClusterClock& clock = open_log.context.cluster.clock();
  if (!clock.agreed()) return std::nullopt;
  return SinkTime{clock.Read(), open_log.executor.clock().KnownLeads(), clock.Error() / 1ms,
                  clock.ruler()};
}

void HearSource(OpenLog& open_log, const SourceTime& source) {
  ClusterClock& clock = open_log.context.cluster.clock();
  if (!Plausible(source.site) || !Plausible(source.leads) || !Plausible(source.slack_ms)) return;
  if (!clock.agreed() || !clock.base().IsSameAs(source.sink_base)) return;
  clock.HearPeer(source.site.Plus(clock.Steady() + source.slack_ms / 2));
  const std::optional<MsRange> ahead = clock.RulerAhead(source.sink_ruler, clock.Steady());
  if (!ahead || source.leads.empty()) return;
  open_log.executor.clock().NoteSourcesSpell(source.leads.back().spell);
  for (Lead lead : source.leads) {
    lead.ms += ahead->least_ms;
    open_log.executor.clock().Hear(lead, source.slack_ms + ahead->most_ms - ahead->least_ms);
  }
}

}  // namespace harbor
