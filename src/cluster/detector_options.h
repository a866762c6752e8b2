#pragma once

#include "base/types.h"

namespace harbor {

struct DetectorOptions {
  Duration ping_interval = 250ms;
  Duration silence_limit = 1500ms;  // A node this silent is marked down, whatever others say.
  Duration least_silence = 300ms;   // Enough while all other nodes are quick.
  Duration slow_node = 15ms;        // A node may count as slow once it keeps being this late.
};

}  // namespace harbor
