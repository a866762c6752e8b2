#pragma once

#include <cstdint>

namespace harbor::load {

// On what a reader found in a key.
enum class Verdict {
  kRight,
  kAbsent,   // Not there, and not promised.
  kMissing,  // Not there or out of date, though promised.
  kWrong,    // Never written.
};

// A key of a lane.
struct Key {
  enum class Kind { kNew, kHot, kColdBalance, kHotBalance, kOrder, kJournal };

  Kind kind;
  uint64_t number;  // Among those of its kind.

  bool in_books() const { return kind != Kind::kNew && kind != Kind::kHot; }
};

}  // namespace harbor::load
