#include "front/status/clock_advice.h"

#include "cluster/members/clock.h"
#include "front/status/words.h"

namespace harbor {
namespace {

bool IsOff(std::optional<int64_t> ahead_ms) { return ahead_ms && !ClocksAgree(*ahead_ms, 0); }

std::string OffsetText(int64_t ahead_ms) {
  return fmt::format("{} {}", SpanText(std::abs(ahead_ms)), ahead_ms > 0 ? "ahead" : "behind");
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
  return advice;
}

}  // namespace harbor
