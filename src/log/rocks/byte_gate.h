#pragma once

#include <condition_variable>
#include <mutex>

namespace harbor {

// Makes threads wait while those that have passed hold `limit` bytes or more.
class ByteGate {
 public:
  explicit ByteGate(size_t limit) : limit_(limit) {}

  class Pass {
   public:
    Pass(ByteGate& gate, size_t bytes) : gate_(gate), bytes_(bytes) {
      std::unique_lock lock(gate_.mutex_);
      gate_.opened_.wait(lock, [this] { return gate_.held_ < gate_.limit_; });
      gate_.held_ += bytes_;
    }
    Pass(const Pass&) = delete;
    ~Pass() {
      const std::lock_guard lock(gate_.mutex_);
      gate_.held_ -= bytes_;
      gate_.opened_.notify_all();
    }

   private:
    ByteGate& gate_;
    const size_t bytes_;
  };

 private:
  const size_t limit_;
  size_t held_ = 0;
  std::mutex mutex_;
  std::condition_variable opened_;
};

}  // namespace harbor
