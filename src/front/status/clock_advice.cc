#include "front/status/clock_advice.h"

#include "cluster/members/clock.h"
#include "front/status/words.h"

namespace harbor {
namespace {

bool IsOff(std::optional<int64_t> ahead_ms) { return ahead_ms && !ClocksAgree(*ahead_ms, 0); }

std::string OffsetText(int64_t ahead_ms) {
  return fmt::format("{} {}", SpanText(std::abs(ahead_ms)), ahead_ms > 0 ? "ahead" : "behind");
}

void AdviseOnGaps(const Report& report, std::list<Advice>& advice) {
  size_t logs = 0;
  OpenGaps longest;
  for (const LogReport& log : report.logs) {
    if (!log.open_gaps) continue;
    if (logs++ == 0 || log.open_gaps->by_date_ms > longest.by_date_ms) longest = *log.open_gaps;
  }
  if (logs == 0) return;
  advice.push_back(
      {Severity::kWarning, "outage",
       fmt::format("{} {}. A key that may have expired in that time gives an error.",
                   CountText(logs, "log has", "logs have"), GapsText(longest)),
       "A peer that stayed up measures it when it answers. If none did, check that the clocks are "
       "right, and run `harbor settle-outage`."});
}

}  // namespace

std::string GapsText(const OpenGaps& gaps) {
  const std::string length =
      gaps.by_date_ms < -kDateSlackMs
          ? fmt::format("the date went back by {}", SpanText(-gaps.by_date_ms))
          : fmt::format("{} by the dates", SpanText(std::max<int64_t>(gaps.by_date_ms, 0)));
  return fmt::format("{} that nothing has measured, from {} ({})",
                     CountText(gaps.count, "outage", "outages"), TimeText(gaps.since_ms), length);
}

std::list<Advice> AdviseOnClocks(const Report& report) {
  std::vector<std::string> off;
  std::optional<int64_t> peer_ahead_ms;
  for (const NodeReport& node : report.nodes) {
    if (IsOff(node.clock_ahead_ms)) {
      off.push_back(fmt::format("{} ({})", node.name, OffsetText(*node.clock_ahead_ms)));
    }
    if (IsOff(node.peer_ahead_ms)) peer_ahead_ms = node.peer_ahead_ms;
  }
  std::list<Advice> advice;
  if (!off.empty()) {
    advice.push_back({Severity::kWarning, "clock",
                      fmt::format("{} off the cluster's time: {}.",
                                  CountText(off.size(), "clock is", "clocks are"), ListText(off)),
                      "Check NTP there. The cluster keeps its own time, and follows a step only if "
                      "most clocks keep to it."});
  }
  if (peer_ahead_ms) {
    advice.push_back({Severity::kWarning, "peer-clock",
                      fmt::format("Another site's clocks are {}.", OffsetText(*peer_ahead_ms)),
                      "Check NTP on both sites. Lag is still measured rightly."});
  }
  AdviseOnGaps(report, advice);
  return advice;
}

}  // namespace harbor
