#pragma once

#include <functional>

#include "core/base/types.h"
#include "core/runtime/task.h"

namespace harbor {

// What part of its usual size each of the node's large users of memory may have.
struct MemoryShares {
  double cache = 1;
  double clients = 1;
  double write_buffers = 1;
  bool takes_large_values = true;
};

// Gives memory back in the order of what costs least: the cache, then clients' buffers, and then
// write buffers, since smaller tables need more compaction. It acts well below the limit, since
// buffers take time to empty.
class Squeeze {
 public:
  explicit Squeeze(size_t limit) : limit_(limit) {}

  size_t target() const { return limit_ / 10 * 7; }
  bool active() const { return level_ > 0; }
  // Call it at a steady pace.
  void Observe(size_t used_bytes);
  MemoryShares shares() const;

 private:
  size_t limit_;
  double level_ = 0;      // From 0 to 1.
  int steps_closed_ = 0;  // To large values, in a row.
};

// Keeps the whole process below `limit` by watching what it really holds, so that metadata and
// passing copies count without being tracked. `apply` runs on the loop.
Task<> GovernMemory(size_t limit, std::function<void(MemoryShares)> apply);

}  // namespace harbor
