#pragma once

#include "core/runtime/signal.h"

namespace harbor {

// Adds one to a count for as long as it exists, so that a cancelled task leaves the count right.
class Counted {
 public:
  Counted(size_t& count, Signal& fell) : count_(&count), fell_(&fell) { ++count; }
  Counted(Counted&& other) noexcept
      : count_(std::exchange(other.count_, nullptr)), fell_(other.fell_) {}
  ~Counted() {
    if (count_ == nullptr) return;
    --*count_;
    fell_->Notify();
  }

 private:
  size_t* count_;
  Signal* fell_;
};

}  // namespace harbor
