#include "log/state/stamps.h"

namespace harbor {
namespace {

// A stamp with a count is kCounted + gaps * kSpan + kSpan / 2 + its time.
constexpr WallMs kCounted = -(WallMs{1} << 62);
constexpr WallMs kSpan = WallMs{1} << 44;
constexpr WallMs kMostGaps = WallMs{1} << 17;

}  // namespace

WallMs StampOfDate(WallMs date_ms, const LogTime& time) {
  const Gaps& gaps = time.gaps;
  const WallMs at_ms = date_ms + time.ahead_of_date_ms;
  const bool is_backdated = !gaps.remembered.empty() && at_ms <= gaps.remembered.back().at_ms;
  if (!is_backdated && time.level < FormatLevel::kContinuity) return at_ms;
  const bool fits = gaps.count() < kMostGaps && std::abs(at_ms) < kSpan / 2;
  if (!fits) return at_ms;
  return kCounted + gaps.count() * kSpan + kSpan / 2 + at_ms;
}

WallMs DateOfStamp(WallMs stamp, const LogTime& time) {
  const auto is_before = [stamp](const Gap& gap) { return gap.at_ms < stamp; };
  WallMs at_ms = stamp;
  uint32_t passed = time.gaps.forgotten + std::ranges::count_if(time.gaps.remembered, is_before);
  if (stamp >= kCounted && stamp < kCounted + kMostGaps * kSpan) {
    at_ms = (stamp - kCounted) % kSpan - kSpan / 2;
    passed = (stamp - kCounted) / kSpan;
  }
  return at_ms - time.gaps.Since(passed, time.Present()).likely_ms - time.ahead_of_date_ms;
}

}  // namespace harbor
