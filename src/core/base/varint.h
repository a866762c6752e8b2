#pragma once

// Unsigned numbers in 1 to 10 bytes: 7 bits a byte, lowest first, top bit set on all but the last.

#include <optional>

#include "core/base/error.h"
#include "core/base/types.h"

namespace harbor {

constexpr size_t kMaxVarintBytes = 10;

inline void AppendVarint(Bytes& out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    out.push_back(static_cast<char>(value | 0x80));
  }
  out.push_back(static_cast<char>(value));
}

// Takes a number off the front, if one is there in its shortest form.
inline std::optional<uint64_t> TryTakeVarint(BytesView& in) {
  uint64_t value = 0;
  for (size_t i = 0; i < in.size() && i < kMaxVarintBytes; ++i) {
    const auto byte = static_cast<uint8_t>(in[i]);
    value |= uint64_t{byte & 0x7fu} << (7 * i);
    if (byte >= 0x80) continue;
    if ((i > 0 && byte == 0) || (i == kMaxVarintBytes - 1 && byte > 1)) break;
    in.remove_prefix(i + 1);
    return value;
  }
  return std::nullopt;
}

// Throws kCorrupt, naming `what`, unless there is a number of at most `limit`.
inline uint64_t TakeVarint(BytesView& in, uint64_t limit, std::string_view what) {
  const std::optional<uint64_t> value = TryTakeVarint(in);
  if (!value) Fail(Fault::kCorrupt, "{} is cut short or malformed", what);
  if (*value > limit) Fail(Fault::kCorrupt, "{} is {}, above the limit of {}", what, *value, limit);
  return *value;
}

inline void AppendSized(Bytes& out, BytesView bytes) {
  AppendVarint(out, bytes.size());
  out.append(bytes);
}

// Takes a length and that many bytes off the front. Throws kCorrupt.
inline BytesView TakeSized(BytesView& in, size_t limit, std::string_view what) {
  const size_t size = TakeVarint(in, limit, what);
  if (size > in.size()) Fail(Fault::kCorrupt, "{} is {}, but {} remain", what, size, in.size());
  const BytesView taken = in.substr(0, size);
  in.remove_prefix(size);
  return taken;
}

}  // namespace harbor
