#include "core/base/pack.h"

namespace harbor {

uint64_t& PartlyReadStructs() {
  thread_local uint64_t count = 0;
  return count;
}

void AppendPacked(Bytes& out, BytesView bytes) {
  // Without room for the fields after it, a large string would be moved to one twice its size, and
  // a short record would move three times.
  constexpr size_t kRoomForFields = 128;
  const size_t size = out.size() + bytes.size();
  if (size > out.capacity()) out.reserve(size + (bytes.size() > kKiB ? 2 : 1) * kRoomForFields);
  if (bytes.size() == 1) return out.push_back(bytes[0]);
  out.append(bytes);
}

msgpack::object_handle ParsePacked(BytesView bytes) {
  constexpr size_t kZoneBytes = 1000;  // Enough for most messages. The default is 8 KiB.
  constexpr size_t kMaxDepth = 16;
  // Every element takes a byte, so a longer count is a lie that must not be allocated.
  const size_t most = bytes.size();
  const msgpack::unpack_limit limit(most, most, most, most, 0, kMaxDepth);
  const auto by_reference = [](msgpack::type::object_type, size_t, void*) { return true; };
  try {
    auto zone = std::make_unique<msgpack::zone>(kZoneBytes);
    const msgpack::object parsed =
        msgpack::unpack(*zone, bytes.data(), bytes.size(), by_reference, nullptr, limit);
    return {parsed, std::move(zone)};
  } catch (const msgpack::unpack_error& error) {
    Fail(Fault::kCorrupt, "a record is malformed: {}", error.what());
  }
}

}  // namespace harbor
