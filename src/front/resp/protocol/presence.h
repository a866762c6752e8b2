#pragma once

#include <functional>
#include <mutex>

namespace harbor::resp {

// Whether a client is still there. A blocking command may wait long for its log, so its job asks
// this just before it takes an element. For any thread.
class Presence {
 public:
  // `has_hung_up` looks at the socket. It is never called after End has returned.
  explicit Presence(std::function<bool()> has_hung_up) : has_hung_up_(std::move(has_hung_up)) {}

  void End() {
    const std::lock_guard lock(mutex_);
    ended_ = true;
  }

  bool HasEnded() {
    const std::lock_guard lock(mutex_);
    return ended_ || has_hung_up_();
  }

 private:
  std::mutex mutex_;
  const std::function<bool()> has_hung_up_;
  bool ended_ = false;
};

}  // namespace harbor::resp
