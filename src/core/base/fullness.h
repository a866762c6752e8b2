#pragma once

#include <cstdint>

namespace harbor {

// How little space a disk has left. Each level implies those before it. Members store the number.
enum class Fullness : uint8_t {
  kRoomy = 0,
  kFull = 1,       // Only the reserve is left.
  kSpent = 2,      // Too little of it is left for compaction.
  kExhausted = 3,  // Or even for deletes.
};

}  // namespace harbor
