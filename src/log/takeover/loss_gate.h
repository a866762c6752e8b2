#pragma once

#include "core/runtime/future.h"

namespace harbor {

// An old pointer leads to blocks that were rightly deleted, which looks just like a loss.
//
// Invariant: a takeover reports no loss, and so can be given no consent, until it is sure that no
// silent node has a later directory.
class LossGate {
 public:
  // For a search that has found a loss.
  bool MayReport() {
    if (state_ == State::kUnused) Become(State::kAsked);
    return state_ == State::kOpen;
  }
  Task<> UntilAsked() { return Until(State::kAsked); }
  Task<> UntilOpen() { return Until(State::kOpen); }
  void Open() { Become(State::kOpen); }

 private:
  enum class State : uint8_t { kUnused, kAsked, kOpen };

  void Become(State state) {
    state_ = state;
    changed_.Notify();
  }
  Task<> Until(State state) {
    while (state_ < state) {
      co_await changed_.Wait();
    }
  }

  State state_ = State::kUnused;
  Signal changed_;
};

}  // namespace harbor
