#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "core/base/error.h"
#include "core/base/types.h"

namespace harbor::migrate {

// A key in a message: escaped, and cut short.
inline std::string Quoted(BytesView key) {
  constexpr size_t kShownBytes = 200;
  return fmt::format("{:?}{}", key.substr(0, kShownBytes), key.size() > kShownBytes ? "..." : "");
}

// A key of several parts has changed, and was copied again.
struct LargeCopy {
  Bytes key;
  uint64_t elements = 0;
  Duration took{};
};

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

  void AddLargeCopy(LargeCopy copy) {
    const std::lock_guard lock(mutex_);
    large_copies_.push_back(std::move(copy));
  }
  std::vector<LargeCopy> TakeLargeCopies() {
    const std::lock_guard lock(mutex_);
    return std::exchange(large_copies_, {});
  }

 private:
  mutable std::mutex mutex_;
  std::map<Bytes, std::string> failures_;
  std::vector<LargeCopy> large_copies_;
};

}  // namespace harbor::migrate
