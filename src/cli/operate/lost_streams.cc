#include "cli/operate/lost_streams.h"

#include "cluster/members/placement/landing_streams.h"

namespace harbor {
namespace {

constexpr Duration kLongestSearch = 10s;
constexpr Duration kLookAgainInterval = 200ms;

bool WaitsForNoNode(const LogStatus& log) {
  return !log.open && !log.has_lost && log.awaited.empty();
}

}  // namespace

std::set<LogId> WaitingForLostStreams(std::span<const LogStatus> held) {
  const auto is_lost_stream = [](const LogStatus& log) {
    return log.has_lost && IsLandingStream(log.id);
  };
  if (std::ranges::none_of(held, is_lost_stream)) return {};
  std::set<LogId> waiting;
  for (const LogStatus& log : held) {
    if (!IsLandingStream(log.id) && WaitsForNoNode(log)) waiting.insert(log.id);
  }
  return waiting;
}

Task<std::vector<LogStatus>> TurnOutLost(Site& site, std::set<LogId> waiting) {
  std::vector<LogStatus> logs;
  for (const Instant give_up = Now() + kLongestSearch; !waiting.empty() && Now() < give_up;) {
    logs = co_await site.HeldLogs();
    std::erase_if(logs, [&](const LogStatus& log) { return !waiting.contains(log.id); });
    if (std::ranges::none_of(logs, WaitsForNoNode)) break;
    co_await Sleep(kLookAgainInterval);
  }
  std::erase_if(logs, [](const LogStatus& log) { return !log.has_lost; });
  co_return logs;
}

}  // namespace harbor
