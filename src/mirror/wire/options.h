#pragma once

#include "core/base/types.h"

namespace harbor {

struct MirrorOptions {
  Duration batch_interval = 16ms;   // Between a quiet log's batches; a third for a busy log.
  size_t batch_bytes = 512 * kKiB;  // Before compression.
  size_t window_bytes = 32 * kMiB;  // In flight for each log and peer, before compression.
  // Who ships a batch that a primary commits in a stream. With neither, its owner does, before it
  // replies. See journal/shipping-before-replying.md.
  bool lander_ships = false;    // Its lander does, before it confirms the batch.
  bool lander_rescues = false;  // Its owner does in rounds, and its lander if the owner is late.
};

}  // namespace harbor
