#pragma once

#include <algorithm>
#include <unordered_set>

#include "log/state/entry.h"

namespace harbor {

// A patch is a few bytes in the log, but its flush writes the whole string again. This adds up the
// sizes of the strings that some effects patch, each once.
class PatchedStrings {
 public:
  void Note(const Effect& effect) {
    if (!IsPatch(effect.kind) || !keys_.insert(std::hash<BytesView>()(effect.key)).second) return;
    bytes_ += effect.size;
    longest_ = std::max(longest_, effect.size);
  }

  uint64_t bytes() const { return bytes_; }
  size_t longest() const { return longest_; }

 private:
  std::unordered_set<size_t> keys_;
  uint64_t bytes_ = 0;
  size_t longest_ = 0;
};

}  // namespace harbor
