#pragma once

#include <atomic>
#include <mutex>

namespace harbor {

// A value that is set once, by whichever thread is first, and then read without a lock.
template <class Value>
class Once {
 public:
  // Null until it is set.
  const Value* get() const { return set_.load(std::memory_order_acquire) ? &value_ : nullptr; }
  const Value* Set(Value value) {
    std::call_once(setting_, [&] {
      value_ = std::move(value);
      set_.store(true, std::memory_order_release);
    });
    return &value_;
  }

 private:
  std::atomic<bool> set_ = false;
  std::once_flag setting_;
  Value value_;
};

}  // namespace harbor
