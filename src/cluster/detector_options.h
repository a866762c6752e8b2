#pragma once

#include "base/types.h"

namespace harbor {

struct DetectorOptions {
  Duration ping_interval = 250ms;
  Duration silence_limit = 1500ms;  // A node this silent is marked down.
};

}  // namespace harbor
