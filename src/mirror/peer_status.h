#pragma once

#include <optional>

#include "base/pack.h"

namespace harbor {

struct PeerStatus {
  std::optional<Position> watermark;
  std::optional<int64_t> lag_ms;  // The age of the oldest committed entry above the watermark.
  bool seeding = false;
  uint64_t bytes_sent = 0;
  std::string problem;  // Why shipping is not moving, or empty.
  MSGPACK_DEFINE(watermark, lag_ms, seeding, bytes_sent, problem);
};

}  // namespace harbor
