#pragma once

#include "core/base/types.h"

namespace harbor {

struct DetectorOptions {
  Duration ping_interval = 250ms;
  // A node this silent is marked down. A fifth is enough while the others are quick and agree, and
  // it takes up to four times as long while they are late too.
  Duration silence_limit = 1500ms;
  Duration slow_node = 15ms;  // A node may count as slow once it keeps being this late.
};

}  // namespace harbor
