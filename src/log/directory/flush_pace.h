#pragma once

#include "core/runtime/signal.h"

namespace harbor {

// Spaces the flushes of a node's quiet logs. Each costs a new extent and several commits however
// little it holds, so hundreds of them could take all that a slow cluster has left.
class FlushPace {
 public:
  Task<> AwaitTurn() {
    const Mutex::Guard first_in_line = co_await line_.Lock();
    while (Now() < next_turn_) {
      co_await flush_ended_.Wait(next_turn_);
    }
    // A flush that is stuck, or whose log closes, does not stop the others.
    next_turn_ = Now() + kLongestGap;
  }

  void NoteFlushTook(Duration time) {
    next_turn_ = Now() + std::min(kRestFactor * time, kLongestGap);
    flush_ended_.Notify();
  }

 private:
  static constexpr int kRestFactor = 9;
  static constexpr Duration kLongestGap = 5s;

  Mutex line_;
  Instant next_turn_;
  Signal flush_ended_;
};

}  // namespace harbor
