#pragma once

#include <cstdint>
#include <cstdlib>
#include <ranges>

namespace harbor::simulate {

// The seeds from 1 to `last`, unless the environment variable names others, as FIRST-LAST.
inline auto SeedRange(const char* variable, uint64_t last) {
  uint64_t first = 1;
  if (const char* range = std::getenv(variable)) {
    char* dash = nullptr;
    first = std::strtoull(range, &dash, 10);
    last = *dash == '-' ? std::strtoull(dash + 1, nullptr, 10) : first;
  }
  return std::views::iota(first, last + 1);
}

}  // namespace harbor::simulate
