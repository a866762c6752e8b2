#pragma once

#include "core/base/pack.h"

namespace harbor {

// The boot at which a site took its steady time from the machines' clocks. Only two times of one
// base tell how long it was between them. All is 0 until the first boot.
struct TimeBase {
  // Nodes that start together each take the time, a moment apart.
  static constexpr int64_t kSlackMs = 5000;

  WallMs taken_ms = 0;
  // Of etcd when it was taken, or when a log stored it. Wrong clocks cannot order those moments.
  uint32_t generation = 0;
  int64_t revision = 0;

  bool IsSameAs(const TimeBase& other) const {
    return taken_ms - kSlackMs <= other.taken_ms && other.taken_ms <= taken_ms + kSlackMs;
  }
  bool IsBefore(const TimeBase& other) const {
    return std::pair(generation, revision) < std::pair(other.generation, other.revision);
  }
  HARBOR_FIELDS(taken_ms, generation, revision);
};

}  // namespace harbor
