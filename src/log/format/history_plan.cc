#include "log/format/history_plan.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "log/format/past_states.h"

namespace harbor {
namespace {

// The newest stretches are this long, or less in proportion if less than a day is kept.
constexpr int64_t kShortestMs = 1min / 1ms;
// A past read replays its stretch, which takes minutes for a busy log's six hours.
constexpr int64_t kLongestMs = 6h / 1ms;
// But each stretch has a copy of the manifest in the directory.
constexpr int64_t kMostOfTheLongest = 28;

constexpr int64_t kLongestHoldMs = 7 * 24h / 1ms;
constexpr size_t kMostHolds = 8;

// The newest is followed by the oldest checkpoint.
Position EndOf(const DirectoryState& state, size_t stretch) {
  const std::deque<PastStretch>& all = state.past.stretches;
  return (stretch + 1 < all.size() ? all[stretch + 1].high : state.checkpoints[0].high).position;
}

bool AreFew(const DirectoryState& state, Position after, Position last) {
  const auto past = [&state](Position position) {
    return std::ranges::upper_bound(state.past.segments, position, {}, &Segment::last);
  };
  return past(last) - past(after) <= 1;
}

// Whether `first` may stand for all states up to `end`, which had passed by `until_ms`.
bool MayReach(const DirectoryState& state, const PastStretch& first, Position end, int64_t until_ms,
              int64_t now_ms) {
  const auto [keep_ms, floor_ms] = state.settings.KeptHistory();
  const int64_t age_ms = now_ms - until_ms;
  // A stretch goes as a whole, so its length is how much too long a state may be kept.
  int64_t longest_ms = std::max(std::min(kLongestMs, keep_ms / 4), keep_ms / kMostOfTheLongest);
  if (age_ms < floor_ms) longest_ms = std::min(longest_ms, floor_ms / 4);
  if (!AreFew(state, first.low, end)) {
    const int64_t shortest_ms = std::min(kShortestMs, keep_ms / (24h / 1min));
    longest_ms = std::min(longest_ms, std::max(age_ms, shortest_ms));
  }
  return until_ms - first.since_ms <= longest_ms && KeepsEntries(state, first.low, end);
}

}  // namespace

bool BeginsStretch(const DirectoryState& state, int64_t now_ms) {
  const std::deque<PastStretch>& all = state.past.stretches;
  return all.empty() || !MayReach(state, all.back(), EndOf(state, all.size() - 1), now_ms, now_ms);
}

Forgetting PlanForgetting(const DirectoryState& state, int64_t now_ms, Pressure pressure) {
  const std::deque<PastStretch>& all = state.past.stretches;
  const HistoryPolicy policy = state.settings.KeptHistory();
  Forgetting plan{state.settings.version};
  size_t kept = 0;
  for (; kept < all.size(); ++kept) {
    const bool gives_way =
        pressure == Pressure::kFull || (pressure == Pressure::kSome && kept == 0);
    if (now_ms - all[kept].until_ms < (gives_way ? policy.floor_ms : policy.keep_ms)) break;
    plan.stretches.push_back(all[kept].high.position);
  }
  for (size_t next = kept + 1; next < all.size(); ++next) {
    if (MayReach(state, all[kept], EndOf(state, next), all[next].until_ms, now_ms)) {
      plan.stretches.push_back(all[next].high.position);
    } else {
      kept = next;
    }
  }
  return plan;
}

std::optional<Unpinning> PlanLapse(const DirectoryState& state, Pressure pressure) {
  const Past& past = state.past;
  const Position history_from = past.stretches.empty() ? UINT64_MAX : past.stretches.front().low;
  std::multimap<Position, std::string> holds;
  for (const auto& [name, pin] : past.pins) {
    if (!pin.backup_ms) continue;
    holds.emplace(pin.KeepsEntries() ? pin.kept_from : 0, name);
    if (!pin.KeepsEntries()) continue;
    const auto oldest = std::ranges::lower_bound(past.segments, pin.kept_from, {}, &Segment::last);
    if (oldest == past.segments.end() || oldest->last >= history_from) continue;
    const bool is_forgotten = state.trimmed.time_ms - oldest->last_time_ms > kLongestHoldMs;
    if (is_forgotten || pressure != Pressure::kNone) return Unpinning{name, pin.kept_through + 1};
  }
  if (holds.size() <= kMostHolds) return std::nullopt;
  return Unpinning{holds.begin()->second};
}

Forgetting PlanWithout(const DirectoryState& state, std::span<const CopyId> lost) {
  const std::set<CopyId> all_lost(lost.begin(), lost.end());
  const auto is_lost = [&all_lost](const CopyId& extent) { return all_lost.contains(extent); };
  Forgetting plan{state.settings.version};
  std::set<std::string> broken;  // The files of the stretch in hand that have lost extents.
  for (const PastStretch& stretch : state.past.stretches | std::views::reverse) {
    for (const auto& [name, file] : stretch.differences) {
      broken.erase(name);
      if (file && std::ranges::any_of(file->extents, is_lost)) broken.insert(name);
    }
    if (!broken.empty()) plan.stretches.push_back(stretch.high.position);
  }
  for (const Segment& segment : state.past.segments) {
    if (is_lost(segment.extent)) plan.lost_segments.push_back(segment.extent);
  }
  return plan;
}

}  // namespace harbor
