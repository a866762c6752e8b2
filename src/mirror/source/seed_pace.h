#pragma once

#include <utility>

#include "core/base/types.h"

namespace harbor {

// What a log's shipping to one peer means for the logs that wait behind it to be seeded.
enum class SeedStanding : uint8_t {
  kUnknown,   // It has not heard from the peer, or its seed is stuck.
  kNone,      // It has no rows to send.
  kHeldBack,  // It waits for its turn, or mostly for the link. So another seed would gain nothing.
  kQuick,     // It spends a good part of its time on reading rows.
};

// Keeps that standing. No I/O.
class SeedPace {
 public:
  static constexpr Duration kPeriod = 5s;  // Over which a seed is judged.
  static constexpr Duration kLapse = 1min;

  SeedStanding standing(Instant now) const {
    const bool is_fresh = standing_ == SeedStanding::kNone || now < noted_at_ + kLapse;
    return is_fresh ? standing_ : SeedStanding::kUnknown;
  }

  void NoteNoSeed() { standing_ = SeedStanding::kNone; }
  // The peer needs rows, and none are on their way.
  void NoteWanted(Instant now) {
    if (standing_ == SeedStanding::kUnknown || standing_ == SeedStanding::kNone) noted_at_ = now;
    standing_ = SeedStanding::kHeldBack;
    period_began_ = now;
    reading_ = {};
  }
  // The peer took a piece, or the log is still in line. A seed that only fails has neither.
  void NoteAlive(Instant now) { noted_at_ = now; }
  // A piece of the seed took this long to read.
  void NoteRead(Duration took, Instant now) {
    reading_ += took;
    if (now < period_began_ + kPeriod) return;
    const bool is_quick = kMostSlowdown * std::exchange(reading_, {}) >= now - period_began_;
    standing_ = is_quick ? SeedStanding::kQuick : SeedStanding::kHeldBack;
    period_began_ = now;
  }

 private:
  // More seeds begin until each takes this many times as long as its reading alone would.
  static constexpr int kMostSlowdown = 5;

  SeedStanding standing_ = SeedStanding::kUnknown;
  Instant noted_at_{};
  Instant period_began_{};
  Duration reading_{};
};

}  // namespace harbor
