#include "mirror/relay/relay_table.h"

#include <algorithm>

namespace harbor {
namespace {

// The next base closes a gap anyway.
constexpr size_t kMostRangesBeyond = 256;
// A base from further in the future was not timed by this site's present clock.
constexpr int64_t kMostClockErrorMs = 100;

}  // namespace

void RelayTable::Mark::Join(Position first, Position last) {
  if (first > through + 1) {
    if (beyond.size() < kMostRangesBeyond) beyond[first] = std::max(beyond[first], last);
    return;
  }
  through = std::max(through, last);
  while (!beyond.empty() && beyond.begin()->first <= through + 1) {
    through = std::max(through, beyond.extract(beyond.begin()).mapped());
  }
}

void RelayTable::Hear(ClusterId peer, const LandedRange& range, Instant now, WallMs steady_ms) {
  const Key key{range.log, peer};
  if (range.base && range.base->as_of_ms > steady_ms - kRelayLapse / 1ms &&
      range.base->as_of_ms <= steady_ms + kMostClockErrorMs) {
    const Duration age = 1ms * std::max<int64_t>(steady_ms - range.base->as_of_ms, 0);
    HearBase(key, range.grant, *range.base, now, age);
  }
  const auto found = marks_.find(key);
  if (found == marks_.end() || found->second.ended || found->second.grant != range.grant) return;
  found->second.Join(range.first, range.last);
}

void RelayTable::HearBase(const Key& key, GrantId grant, const RelayBase& base, Instant now,
                          Duration age) {
  const auto [found, is_new] = marks_.try_emplace(key);
  Mark& mark = found->second;
  const auto order =
      std::tie(base.settings_version, grant) <=> std::tie(mark.settings_version, mark.grant);
  if (is_new || mark.HasLapsed(now) || (!mark.ended && std::is_gt(order))) {
    mark = {.as_of = now - age, .settings_version = base.settings_version, .grant = grant};
  } else if (mark.ended || std::is_lt(order)) {
    return;
  }
  mark.as_of = std::max(mark.as_of, now - age);
  mark.Join(1, base.position);
}

void RelayTable::End(const Key& key, Instant now) {
  marks_[key] = {.ended = true, .as_of = now + 1ms * kMostClockErrorMs};
}

std::optional<RelayTable::Known> RelayTable::Find(const Key& key, uint64_t settings_version,
                                                  Instant now) const {
  const auto found = marks_.find(key);
  if (found == marks_.end()) return std::nullopt;
  const Mark& mark = found->second;
  if (mark.ended || mark.HasLapsed(now) || mark.settings_version != settings_version) return {};
  return Known{mark.through, now - mark.as_of};
}

std::vector<RelayTable::Key> RelayTable::Sweep(Instant now) {
  std::erase_if(marks_, [now](const auto& one) { return one.second.HasLapsed(now); });
  std::vector<Key> keys;
  keys.reserve(marks_.size());
  for (const auto& [key, mark] : marks_) {
    keys.push_back(key);
  }
  return keys;
}

}  // namespace harbor
