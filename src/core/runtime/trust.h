#pragma once

#include <cstdint>

namespace harbor {

// What the authority that signed a certificate is trusted for.
enum class Trust : uint8_t {
  kNone,
  kReceiver,     // Another cluster, which may be shipped to, but may neither fill nor depose this.
  kPeerCluster,  // Another cluster, which may also ship to this one, and succeed it.
  kOwnCluster,
};

}  // namespace harbor
