#pragma once

#include "core/base/pack.h"

namespace harbor {

// What a node that does not own a log knows of one peer's watermark. It may only be shown: no
// reply, wait or trim rests on it, since it does not prove that the peer still has those entries.
struct RelayedWatermark {
  LogId log{};
  std::string peer;
  Position position = 0;
  int64_t lag_at_most_ms = 0;  // No entry above `position` is older, if there is one.
  HARBOR_FIELDS(log, peer, position, lag_at_most_ms);
};

}  // namespace harbor
