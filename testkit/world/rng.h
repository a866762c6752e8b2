#pragma once

#include <iterator>
#include <utility>
#include <vector>

#include "core/base/checksum.h"

namespace harbor::sim {

// Gives the same draws on every platform, which the standard distributions do not.
class Rng {
 public:
  explicit Rng(uint64_t seed) : state_(Mix(seed)) {}

  uint64_t Next() { return Mix(state_ += 0x9e3779b97f4a7c15); }
  uint64_t Below(uint64_t limit) { return Next() % limit; }
  // Both ends included.
  uint64_t Between(uint64_t low, uint64_t high) { return low + Below(high - low + 1); }
  Duration Between(Duration low, Duration high) {
    return Duration(Between(low.count(), high.count()));
  }
  bool Chance(double share) { return share > 0 && (Next() >> 11) * 0x1p-53 < share; }

  template <class Range>
  auto& Pick(Range& range) {
    return *std::next(std::begin(range), Below(std::size(range)));
  }
  template <class T>
  T OneOf(std::initializer_list<T> choices) {
    return Pick(choices);
  }
  template <class T>
  void Shuffle(std::vector<T>& items) {
    for (size_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[Below(left)]);
    }
  }

 private:
  uint64_t state_;
};

}  // namespace harbor::sim
