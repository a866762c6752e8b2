#pragma once

#include <optional>

#include "core/base/pack.h"

namespace harbor {

// What kind of problem shipping has. All but the first need an operator.
enum class Obstacle : uint8_t { kOther, kFork, kNeedsSeed, kStranger, kTooNarrow, kLowerLevel };

struct PeerStatus {
  std::optional<Position> watermark;
  std::optional<int64_t> lag_ms;  // The age of the oldest committed entry above the watermark.
  bool seeding = false;
  uint64_t bytes_sent = 0;
  std::string problem;  // Why shipping is not moving, or empty.
  Obstacle obstacle = Obstacle::kOther;
  // It lacks entries from before it was resumed or added, which may have been confirmed without it.
  bool catching_up = false;
  HARBOR_FIELDS(watermark, lag_ms, seeding, bytes_sent, problem, obstacle, catching_up);
};

}  // namespace harbor
