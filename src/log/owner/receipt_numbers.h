#pragma once

#include <atomic>
#include <cstdint>

namespace harbor {

// Orders this process's waits and its requests to peers. A request draws a number before it is
// sent, and its receipt bears that number however late it comes. A wait draws one after its call.
//
// Invariant: a receipt with a higher number than a wait's was made by the peer after that call.
inline uint64_t NextReceiptNumber() {
  static std::atomic<uint64_t> last = 1;
  return ++last;
}

// For a request that drew none. Its receipt is from before every wait.
constexpr uint64_t kOldestReceipt = 1;

}  // namespace harbor
