#pragma once

#include "core/base/pack.h"

namespace harbor {

// What a log's history and pins take, and give.
struct PastUsage {
  uint64_t bytes = 0;  // That nothing else needs, before coding.
  uint64_t disk_bytes = 0;
  // The position from which every state can be read, and its date. That is empty if there is none.
  Position since = 0;
  std::optional<WallMs> since_ms;
  std::optional<WallMs> backup_ms;  // The latest of its holds', if it has any.
  HARBOR_FIELDS(bytes, disk_bytes, since, since_ms, backup_ms);
};

}  // namespace harbor
