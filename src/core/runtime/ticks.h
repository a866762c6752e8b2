#pragma once

#include "core/runtime/loop.h"

namespace harbor {

// The next multiple of `period`. The checks of a node's many logs then share one wake-up.
inline Instant NextTick(Duration period) {
  const Instant now = Now();
  return now + period - now.time_since_epoch() % period;
}

}  // namespace harbor
