#pragma once

#include "core/base/types.h"

namespace harbor {

struct MirrorOptions {
  Duration batch_interval = 16ms;   // Between a quiet log's batches; a third for a busy log.
  size_t batch_bytes = 512 * kKiB;  // Before compression.
  size_t window_bytes = 32 * kMiB;  // In flight for each log and peer, before compression.
};

}  // namespace harbor
