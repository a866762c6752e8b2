#pragma once

// For tests only.

#include "core/erasure/coder.h"
#include "testkit/world/rng.h"

namespace harbor {

inline Bytes RandomBytes(sim::Rng& rng, size_t size) {
  Bytes bytes;
  bytes.reserve(size + sizeof(uint64_t));
  while (bytes.size() < size) {
    const uint64_t word = rng.Next();
    bytes.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  bytes.resize(size);
  return bytes;
}

// Every way to choose `count` of the code's blocks.
inline std::vector<BlockSet> LossPatterns(Code code, size_t count) {
  std::vector<BlockSet> patterns;
  for (uint64_t bits = 0; bits < uint64_t{1} << code.width(); ++bits) {
    if (BlockSet(bits).count() == count) patterns.emplace_back(bits);
  }
  return patterns;
}

inline std::string Hex(BytesView bytes) {
  std::string text;
  for (const char byte : bytes) {
    text += fmt::format("{:02x}", static_cast<uint8_t>(byte));
  }
  return text;
}

}  // namespace harbor
