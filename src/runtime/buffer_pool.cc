#include "runtime/buffer_pool.h"

#include <algorithm>
#include <deque>

namespace harbor {
namespace {

constexpr size_t kLeastBytes = 64 * kKiB;
constexpr size_t kMostBytes = 2 * kMiB;
constexpr size_t kMaxKeptBytes = 8 * kMiB;

struct Pool {
  std::deque<Bytes> buffers;  // Newest first.
  size_t bytes = 0;
};
thread_local Pool pool;

bool IsWorthKeeping(size_t size) { return size >= kLeastBytes && size <= kMostBytes; }

Bytes Take(size_t size) {
  if (IsWorthKeeping(size)) {
    const auto fits = [size](const Bytes& buffer) {
      return buffer.capacity() >= size && buffer.capacity() <= size + size / 4;
    };
    if (const auto found = std::ranges::find_if(pool.buffers, fits); found != pool.buffers.end()) {
      Bytes buffer = std::move(*found);
      pool.buffers.erase(found);
      pool.bytes -= buffer.capacity();
      return buffer;
    }
  }
  Bytes buffer;
  buffer.reserve(size);
  return buffer;
}

}  // namespace

Bytes TakeBuffer(size_t size) { return Take(size); }

Bytes TakeRoom(size_t size) {
  Bytes buffer = Take(size);
  buffer.clear();
  return buffer;
}

void RecycleBuffer(Bytes buffer) {
  if (!IsWorthKeeping(buffer.capacity())) return;
  pool.bytes += buffer.capacity();
  pool.buffers.push_front(std::move(buffer));
  while (pool.bytes > kMaxKeptBytes) {
    pool.bytes -= pool.buffers.back().capacity();
    pool.buffers.pop_back();
  }
}

}  // namespace harbor
