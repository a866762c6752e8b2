#pragma once

#include <algorithm>

#include "cluster/members/records/view.h"

namespace harbor {

// Before a log asks again for something that it has awaited so long. All of a site's logs may be
// waiting for nodes that are still starting, so many slow down. A few keep to `least`.
inline Duration RetryPause(const View& view, Duration least, Duration waited) {
  return std::max(least, std::min<Duration>(waited / 8, 500us * view.log_count()));
}

}  // namespace harbor
