#include "core/base/pack.h"

namespace harbor {

uint64_t& PartlyReadStructs() {
  thread_local uint64_t count = 0;
  return count;
}

msgpack::object_handle ParsePacked(BytesView bytes) {
  constexpr size_t kMaxDepth = 16;
  // Every element takes a byte, so a longer count is a lie that must not be allocated.
  const size_t most = bytes.size();
  const msgpack::unpack_limit limit(most, most, most, most, 0, kMaxDepth);
  const auto by_reference = [](msgpack::type::object_type, size_t, void*) { return true; };
  try {
    return msgpack::unpack(bytes.data(), bytes.size(), by_reference, nullptr, limit);
  } catch (const msgpack::unpack_error& error) {
    Fail(Fault::kCorrupt, "a record is malformed: {}", error.what());
  }
}

}  // namespace harbor
