#pragma once

#include "core/base/types.h"

namespace harbor {

constexpr uint32_t kSlots = 16384;

// The Redis Cluster hash slot of a key, honouring {hash tags}.
uint16_t SlotOf(BytesView key);

}  // namespace harbor
