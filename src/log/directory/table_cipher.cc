#include "log/directory/table_cipher.h"

#include "core/runtime/future.h"

namespace harbor {
namespace {

// They take about as long as the trip to another thread.
constexpr size_t kMostBytesOnLoop = 128 * kKiB;

}  // namespace

Task<Bytes> ApplyCipher(const OffsetCipher& cipher, uint64_t offset, Bytes bytes) {
  const bool is_long = bytes.size() > kMostBytesOnLoop;
  return BlockingIf(is_long, [cipher, offset, bytes = std::move(bytes)]() mutable {
    cipher.Apply(offset, bytes);
    return std::move(bytes);
  });
}

}  // namespace harbor
