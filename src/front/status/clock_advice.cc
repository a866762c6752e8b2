#include "front/status/clock_advice.h"

#include "cluster/members/time/clock.h"
#include "front/status/words.h"

namespace harbor {
namespace {

bool IsOff(std::optional<int64_t> ahead_ms) { return ahead_ms && !ClocksAgree(*ahead_ms, 0); }

std::string OffsetText(int64_t ahead_ms) {
  return fmt::format("{} {}", SpanText(std::abs(ahead_ms)), ahead_ms > 0 ? "ahead" : "behind");
}

std::string GapsText(const OpenGaps& gaps) {
  std::string length =
      gaps.by_date_ms < -kDateSlackMs
          ? fmt::format("the date went back by {}", SpanText(-gaps.by_date_ms))
          : fmt::format("{} by the dates", SpanText(std::max<int64_t>(gaps.by_date_ms, 0)));
  if (gaps.at_most_ms) length += fmt::format("; the last at most {}", SpanText(*gaps.at_most_ms));
  return fmt::format("{} that nothing has measured, from {} ({})",
                     CountText(gaps.count, "outage", "outages"), TimeText(gaps.since_ms), length);
}

// `branch` is empty for the cluster's own logs.
Advice AdviceOnGaps(const std::vector<OpenGaps>& logs, const std::string& branch) {
  const OpenGaps worst = std::ranges::max(logs, {}, [](const OpenGaps& gaps) {
    return std::pair(gaps.unbounded.value_or(0), gaps.by_date_ms);
  });
  const std::string text =
      fmt::format("{}{} {}.", branch.empty() ? "" : fmt::format("In branch {}, ", branch),
                  CountText(logs.size(), "log has", "logs have"), GapsText(worst));
  if (!worst.unbounded) {
    return {Severity::kNote, "outage",
            text + " A key that may have expired in that time gives an error until it surely has.",
            "Nothing needs doing."};
  }
  return {
      branch.empty() ? Severity::kWarning : Severity::kNote, "outage",
      text + " The clocks do not bound that, so every older key with a deadline gives an error.",
      fmt::format("Wait for NTP, or correct the clocks. If they were wrong before, run `harbor "
                  "outage{}{} --at-most LENGTH`.",
                  branch.empty() ? "" : " --branch " + branch,
                  *worst.unbounded > 1 ? fmt::format(" --last {}", *worst.unbounded) : "")};
}

void AdviseOnGaps(const Report& report, std::list<Advice>& advice) {
  std::vector<OpenGaps> own;
  for (const LogReport& log : report.logs) {
    if (log.open_gaps) own.push_back(*log.open_gaps);
  }
  if (!own.empty()) advice.push_back(AdviceOnGaps(own, ""));
  for (const auto& [name, logs] : report.branch_gaps) {
    advice.push_back(AdviceOnGaps(logs, name));
  }
}

}  // namespace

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
