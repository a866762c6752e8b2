#pragma once

#include "core/base/pack.h"

namespace harbor {

// Names one machine's monotonic clock plus a fixed offset, by which nodes measure steady time. Two
// rulers of a site are close, but differ. So only times by one order events, and a lead holds only
// for the one that it names. It is 0 in the terms of earlier releases.
enum class RulerId : uint64_t {};

// Names a site's steady clock, which begins anew when all its machines have booted. Only two times
// of one base tell how long it was between them.
struct TimeBase {
  // In 0.3.0, nodes that started together each took the time, a moment apart.
  static constexpr int64_t kSlackMs = 5000;

  WallMs taken_ms = 0;  // The steady time at which it began.
  // Of etcd when it began, or when a log stored it. Wrong clocks cannot order those moments.
  uint32_t generation = 0;
  int64_t revision = 0;
  uint64_t id = 0;  // Random. 0 for a clock that an earlier release began.

  bool IsSameAs(const TimeBase& other) const {
    if (id != 0 || other.id != 0) return id == other.id;
    return taken_ms - kSlackMs <= other.taken_ms && other.taken_ms <= taken_ms + kSlackMs;
  }
  bool IsBefore(const TimeBase& other) const {
    return std::pair(generation, revision) < std::pair(other.generation, other.revision);
  }
  HARBOR_FIELDS(taken_ms, generation, revision, id);
};

}  // namespace harbor
