#pragma once

#include "core/base/types.h"

namespace harbor {

constexpr uint32_t kSlots = 16384;

// The Redis Cluster hash slot of a key, honouring {hash tags}.
uint16_t SlotOf(BytesView key);

// Logs divide the slots into equal runs.
constexpr LogId LogOfSlot(uint32_t slot, uint32_t logs) { return LogId{slot * logs / kSlots}; }

// The first slot of a log; for log number `logs`, one past the last slot.
constexpr uint32_t FirstSlot(uint32_t log, uint32_t logs) {
  return (log * kSlots + logs - 1) / logs;
}

}  // namespace harbor
