#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "core/base/error.h"
#include "core/base/types.h"

namespace harbor::migrate {

// A key in a message: escaped, and cut short.
inline std::string Quoted(BytesView key) {
  constexpr size_t kShownBytes = 200;
  return fmt::format("{:?}{}", key.substr(0, kShownBytes), key.size() > kShownBytes ? "..." : "");
}

// What an import's threads have done. Thread-safe.
class Tally {
 public:
  std::atomic<uint64_t> read = 0;       // Keys that the source had.
  std::atomic<uint64_t> differing = 0;  // Keys that the target had otherwise, and now has not.

  // Throws kRefused once there are too many to go on.
  void AddFailure(const Bytes& key, std::string reason) {
    constexpr size_t kMostFailures = 1000;
    const std::lock_guard lock(mutex_);
    if (failures_.size() == kMostFailures)
      Fail(Fault::kRefused, "over {} keys cannot be imported", kMostFailures);
    failures_[key] = std::move(reason);
  }
  std::map<Bytes, std::string> failures() const {
    const std::lock_guard lock(mutex_);
    return failures_;
  }

  void AddLargeCopy(const Bytes& key, uint64_t elements) {
    const std::lock_guard lock(mutex_);
    largest_ = std::max(largest_, {elements, key});
  }
  // The size and name of the largest key that was copied in parts since the last call, or 0.
  std::pair<uint64_t, Bytes> TakeLargest() {
    const std::lock_guard lock(mutex_);
    return std::exchange(largest_, {});
  }

 private:
  mutable std::mutex mutex_;
  std::map<Bytes, std::string> failures_;
  std::pair<uint64_t, Bytes> largest_;
};

}  // namespace harbor::migrate
