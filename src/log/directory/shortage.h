#pragma once

#include <optional>

#include "core/runtime/task.h"

namespace harbor {

// When the logs of one node began to be short of holders, and last were. See Narrowing.
struct Shortage {
  Instant since{};
  std::optional<Instant> last;
};

}  // namespace harbor
