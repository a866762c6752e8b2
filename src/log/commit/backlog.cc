#include "log/commit/backlog.h"

#include <algorithm>

namespace harbor {
namespace {

// A shorter time says more of one slow read than of the engine.
constexpr Duration kShortestMeasure = 2s;
constexpr Duration kLongestEstimate = 24h;

}  // namespace

void Backlog::Note(Instant now, Position applied, Position last) {
  while (!marks_.empty() && marks_.front().last <= applied) {
    marks_.pop_front();
  }
  if (last > (marks_.empty() ? applied : marks_.back().last)) {
    marks_.push_back({{now, applied}, last});
  }
}

Duration Backlog::Wait(Instant now, Position applied, Position last) const {
  const auto oldest = std::ranges::upper_bound(marks_, applied, {}, &Mark::last);
  if (oldest == marks_.end()) return {};
  const Duration waited = now - oldest->progress.at;
  // The engine has had work ever since.
  const Progress& from = oldest->progress.at > opened_.at ? oldest->progress : opened_;
  if (now - from.at < kShortestMeasure || applied <= from.applied) return waited;
  const double share = static_cast<double>(last - applied) / (applied - from.applied);
  const auto needed = std::min(share * (now - from.at), 1.0 * kLongestEstimate);
  return std::max(waited, std::chrono::duration_cast<Duration>(needed));
}

}  // namespace harbor
