#include "front/status/complaints.h"

#include "front/status/words.h"

namespace harbor {
namespace {

// A site that starts or stops has nodes out of reach for a moment.
constexpr Duration kLeastLasting = 3s;
constexpr Duration kRepeat = 1min;

}  // namespace

bool Complaints::Trouble::IsDue(bool present, Instant now, Duration repeat) {
  since = present ? std::min(since, now) : kNever;
  if (since > now - kLeastLasting || now < quiet_until) return false;
  quiet_until = now + repeat;
  return true;
}

std::vector<std::string> Complaints::Review(const NodeReading& reading, Code code, Instant now) {
  uint64_t unreadable = 0;
  std::vector<std::string> stalled;
  for (const LogStatus& log : reading.status.logs) {
    for (const auto& [blocks, stripes] : StripesByBlocksRemaining(code, log)) {
      if (blocks < code.k) unreadable += stripes;
    }
    if (log.stalled_ms > 0) stalled.push_back(std::to_string(Raw(log.id)));
  }

  std::vector<std::string> lines;
  if (unreadable_.IsDue(unreadable > 0, now, kRepeat)) {
    lines.push_back(fmt::format("{} unreadable: too few blocks are in reach; see `harbor status`",
                                CountText(unreadable, "stripe is", "stripes are")));
  }
  if (unwritable_.IsDue(!reading.status.disk_problem.empty(), now, kRepeat)) {
    lines.push_back("the disk fails to write: " + reading.status.disk_problem);
  }
  if (stalled_.IsDue(!stalled.empty(), now, kRepeat)) {
    lines.push_back(
        fmt::format("these logs cannot commit: {}; see `harbor status`", ListText(stalled)));
  }
  const std::optional<WallMs> expiry_ms = reading.certificate_expiry_ms;
  if (expiring_.IsDue(expiry_ms && *expiry_ms < reading.time_ms + kCertificateCriticalMs, now,
                      1h)) {
    lines.push_back(fmt::format("this node's certificate ends at {}", TimeText(*expiry_ms)));
  }
  return lines;
}

}  // namespace harbor
