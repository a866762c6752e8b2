#pragma once

// How long each stage of a write's way to the standby takes, so that a slow run names its cause.
// Each loop's thread keeps its own times, and /metrics shows them as harbor_stage_seconds.

#include <algorithm>
#include <array>
#include <map>

#include "core/runtime/loop.h"

namespace harbor {

struct StageTimes {
  static constexpr std::array<Duration, 14> kBounds = {1ms,   2ms,   5ms,   10ms, 20ms, 35ms, 50ms,
                                                       100ms, 200ms, 500ms, 1s,   2s,   5s,   10s};

  std::array<uint64_t, kBounds.size() + 1> counts{};  // The last is for all above the bounds.
  Duration sum{};
};

inline std::map<std::string_view, StageTimes>& Stages() {
  static thread_local std::map<std::string_view, StageTimes> stages;
  return stages;
}

// `stage` is a string literal. docs/reference/monitoring.md lists them.
inline void NoteStage(std::string_view stage, Duration took) {
  StageTimes& times = Stages()[stage];
  ++times.counts[std::ranges::lower_bound(StageTimes::kBounds, took) - StageTimes::kBounds.begin()];
  times.sum += took;
}

// For a stage that ends now.
inline void NoteStageSince(std::string_view stage, Instant began) {
  NoteStage(stage, Now() - began);
}

}  // namespace harbor
