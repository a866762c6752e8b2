#include "mirror/clock_comparison.h"

#include <algorithm>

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

}  // namespace

std::optional<SiteTime> ClockComparison::Measure(const SiteTime& sink, Duration round_trip) {
  const ClusterClock& clock = open_log_.context.cluster.clock();
  if (!clock.agreed() || !Plausible(sink)) return std::nullopt;
  const SiteTime own = clock.Read();
  const int64_t most = own.steady_ms - sink.steady_ms;
  const int64_t if_dates_agree = most - (own.civil_ms - sink.civil_ms);
  if (!std::exchange(sink_base_, sink.base).IsSameAs(sink.base)) ahead_ms_.reset();
  // Each round trip bounds the difference, so a slow one leaves a good estimate as it is.
  ahead_ms_ = std::clamp(ahead_ms_.value_or(if_dates_agree), most - round_trip / 1ms, most);
  return sink.Plus(most - *ahead_ms_);
}

void ClockComparison::HearSink(const SiteTime& sink, Duration round_trip) {
  const std::optional<SiteTime> now = Measure(sink, round_trip);
  if (!now) return;
  open_log_.context.cluster.clock().HearPeer(*now);
  open_log_.executor.clock().NotePeersDate();
}

std::optional<SourceTime> ClockComparison::ForSink() const {
  if (!ahead_ms_) return std::nullopt;
  const SiteTime own = open_log_.context.cluster.clock().Read();
  const LogClock& log = open_log_.executor.clock();
  const LogClock::Doubt doubt = log.DoubtOfLead();
  return SourceTime{log.Lead() + *ahead_ms_,
                    own.Plus(*ahead_ms_ - own.steady_ms),
                    log.IsGuess(),
                    sink_base_,
                    doubt.ms,
                    doubt.is_guess};
}

std::optional<SiteTime> TimeToTell(const ClusterClock& clock) {
  return clock.agreed() ? std::optional(clock.Read()) : std::nullopt;
}

void HearFirstAnswer(ClusterClock& clock, const std::optional<SiteTime>& time,
                     Duration round_trip) {
  if (!time || !Plausible(*time)) return;
  if (!clock.Peer() && round_trip < 1ms * kClockToleranceMs) clock.HearPeer(*time);
}

std::optional<SiteTime> TimeForReceipt(OpenLog& open_log) {
  return TimeToTell(open_log.context.cluster.clock());
}

void HearSource(OpenLog& open_log, const SourceTime& source) {
  ClusterClock& clock = open_log.context.cluster.clock();
  const SiteTime& site = source.site;
  if (!Plausible(source.log_ms) || !Plausible(source.doubted_ms) || !Plausible(site)) return;
  if (!clock.agreed() || !clock.base().IsSameAs(source.sink_base)) return;
  clock.HearPeer(site.Plus(clock.Steady()));
  LogClock& log = open_log.executor.clock();
  const LogClock::Doubt doubt{source.doubted_ms, source.gap_is_guess};
  if (source.is_guess) {
    log.HearGuess(source.log_ms, doubt);
  } else {
    log.HearLead(source.log_ms, doubt);
  }
}

}  // namespace harbor
