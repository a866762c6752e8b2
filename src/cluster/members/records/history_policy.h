#pragma once

#include "core/base/pack.h"

namespace harbor {

// How long a cluster's logs keep their past, in running time.
struct HistoryPolicy {
  int64_t keep_ms = 0;
  int64_t floor_ms = 0;  // So much is kept even if disks fill. At most `keep_ms`.

  bool operator==(const HistoryPolicy&) const = default;
  HARBOR_FIELDS(keep_ms, floor_ms);
};

}  // namespace harbor
