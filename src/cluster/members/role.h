#pragma once

// What a cluster is to its peers.

#include <cstdint>

namespace harbor {

enum class Role : uint8_t {
  kStandby = 1,
  kPrimary = 2,
  kDeposed = 3,  // Was the primary. Ships, but takes neither writes nor batches.
};

}  // namespace harbor
