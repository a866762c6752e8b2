#pragma once

#include <cstdint>

namespace harbor {

// How little space a disk has left. Each level implies those before it. Members store the number.
enum class Fullness : uint8_t {
  kRoomy = 0,
  kFull = 1,       // Only the reserve is left.
  kShort = 2,      // Compaction needs the rest of it, so deletes are rationed.
  kExhausted = 3,  // Too little is left for either.
};

// How near a disk is to being full, for data that must give way before then. Members store this
// too.
enum class Headroom : uint8_t {
  kAmple = 0,
  kLow = 1,    // Branches take no writes.
  kTight = 2,  // History gives way.
};

}  // namespace harbor
