#pragma once

// How two sites learn of each other's time, from the round trips of batches. So a standby knows the
// age of its entries, and either site has a witness, without trusting that their clocks agree.

#include "cluster/members/clock.h"

namespace harbor {

class OpenLog;

// Each less the sink's steady time.
struct SourceTime {
  int64_t log_ms = 0;
  SiteTime site;
  bool is_guess = false;  // Of `log_ms`; see LogClock::IsGuess.
  TimeBase sink_base;     // When that was measured.
  // What `log_ms` lacks; see LogClock::Doubt.
  int64_t doubted_ms = 0;
  bool gap_is_guess = false;
  HARBOR_FIELDS(log_ms, site, is_guess, sink_base, doubted_ms, gap_is_guess);
};

// The source's half.
class ClockComparison {
 public:
  explicit ClockComparison(OpenLog& open_log) : open_log_(open_log) {}

  // Yields the sink's times as of now, unless they cannot be compared.
  std::optional<SiteTime> Measure(const SiteTime& sink, Duration round_trip);
  // It also takes the sink for a witness.
  void HearSink(const SiteTime& sink, Duration round_trip);
  std::optional<SourceTime> ForSink() const;

 private:
  OpenLog& open_log_;
  std::optional<int64_t> ahead_ms_;  // This site's steady time less the sink's.
  TimeBase sink_base_;
};

// For any answer to another site, and for its asker, whose logs may wait for that after a boot.
std::optional<SiteTime> TimeToTell(const ClusterClock& clock);
void HearFirstAnswer(ClusterClock& clock, const std::optional<SiteTime>& time, Duration round_trip);

// The sink's half.
std::optional<SiteTime> TimeForReceipt(OpenLog& open_log);
void HearSource(OpenLog& open_log, const SourceTime& source);

}  // namespace harbor
