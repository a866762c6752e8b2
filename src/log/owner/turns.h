#pragma once

#include "storage/repair/counted.h"

namespace harbor {

// Lets a few logs at a time do something that takes much memory, in the order that they ask. While
// those make no progress, others may join them one by one, up to twice the usual number.
class Turns {
 public:
  explicit Turns(size_t usual) : usual_(usual) {}

  Task<Counted> Await() {
    const Mutex::Guard first_in_line = co_await line_.Lock();
    while (Now() < NextTurnAt()) {
      co_await ended_.Wait(NextTurnAt());
    }
    last_began_ = Now();
    co_return Counted(taken_, ended_);
  }

 private:
  static constexpr Duration kLongestStandstill = 1s;

  Instant NextTurnAt() const {
    if (taken_ < usual_) return {};
    return taken_ < 2 * usual_ ? last_began_ + kLongestStandstill : kNever;
  }

  const size_t usual_;
  size_t taken_ = 0;
  Instant last_began_;
  Mutex line_;
  Signal ended_;
};

}  // namespace harbor
