#pragma once

// What a node asks of others, by method, so that a slow start or a costly load names its cause.
// Each loop's thread keeps its own counts, and /metrics shows them.

#include <cstdint>
#include <map>
#include <string>

namespace harbor {

struct CallCount {
  uint64_t calls = 0;
  uint64_t dials = 0;  // Those that began a new connection.
  uint64_t request_bytes = 0;
  uint64_t reply_bytes = 0;
};

inline std::map<std::string, CallCount>& CallCounts() {
  static thread_local std::map<std::string, CallCount> counts;
  return counts;
}

}  // namespace harbor
