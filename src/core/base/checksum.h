#pragma once

#include "core/base/types.h"

namespace harbor {

// Standard CRC32C. Pass an earlier result as `so_far` to extend it.
uint32_t Crc32c(BytesView bytes, uint32_t so_far = 0);

// Scrambles a number. Placement depends on it, so it must never change.
constexpr uint64_t Mix(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace harbor
