#pragma once

// How two sites tell each other a log's leads, by the round trips of probes and batches. So a
// standby knows the log's time, and either site can measure the other's outage, without trusting
// any wall clock.

#include "cluster/members/time/clock.h"
#include "log/format/leads.h"

namespace harbor {

class OpenLog;

struct SinkTime {
  SiteTime site;
  std::vector<Lead> leads;
  int64_t error_ms = 0;  // Of the steady time on the sink's node.
  RulerId ruler{};
  HARBOR_FIELDS(site, leads, error_ms, ruler);
};

// Each time is less the sink's steady time.
struct SourceTime {
  TimeBase sink_base;  // Of that steady time.
  SiteTime site;
  std::vector<Lead> leads;  // That of the source's present spell comes last.
  int64_t slack_ms = 0;     // By how much all of these may be too low.
  RulerId sink_ruler{};
  HARBOR_FIELDS(sink_base, site, leads, slack_ms, sink_ruler);
};

// The source's half.
class ClockComparison {
 public:
  explicit ClockComparison(OpenLog& open_log) : open_log_(open_log) {}

  void HearSink(const SinkTime& sink, Instant asked_at);
  std::optional<SourceTime> ForSink() const;

 private:
  // Bounds on this node's ruler less the sink's.
  struct Ahead {
    TimeBase own_base;
    TimeBase sink_base;
    RulerId own_ruler{};
    RulerId sink_ruler{};
    int64_t least_ms = 0;
    int64_t most_ms = 0;
    Instant since = Now();
    Instant heard_at = since;
  };

  OpenLog& open_log_;
  std::optional<Ahead> ahead_;
  DriftMeter drift_;
};

// The sink's half.
std::optional<SinkTime> TimeForReceipt(OpenLog& open_log);
void HearSource(OpenLog& open_log, const SourceTime& source);

}  // namespace harbor
