#pragma once

#include <random>

#include "core/base/checksum.h"

namespace harbor::load {

// One of many independent series of choices from a seed.
class Dice {
 public:
  Dice(uint64_t seed, uint64_t series) : engine_(Mix(Mix(seed) + series)) {}

  uint64_t Below(uint64_t limit) { return engine_() % limit; }
  bool OneIn(uint64_t count) { return Below(count) == 0; }
  Duration Between(Duration least, Duration most) {
    return least + Duration(Below((most - least).count() + 1));
  }
  template <class Items>
  const auto& Pick(const Items& items) {
    return items[Below(std::size(items))];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace harbor::load
