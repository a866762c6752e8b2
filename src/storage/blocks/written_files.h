#pragma once

#include <map>
#include <mutex>
#include <utility>

#include "core/erasure/stripe.h"
#include "core/runtime/disk.h"

namespace harbor {

// Keeps copies' files open from a write until their sync. Linux may forget a closed file, and with
// it that a write failed; the sync would then succeed. Thread-safe.
class WrittenFiles {
 public:
  static constexpr size_t kLeastFiles = 256;

  explicit WrittenFiles(size_t extra_files) : most_files_(kLeastFiles + extra_files) {}

  // After the write.
  void Keep(const CopyId& copy, std::shared_ptr<File> file) {
    const std::lock_guard lock(mutex_);
    if (files_.size() < most_files_) {
      files_.emplace(copy, std::move(file));
    } else if (!files_.contains(copy)) {
      overflowed_ = true;
    }
  }

  // Before the sync, which the result must outlive. Null if it is not kept.
  std::shared_ptr<File> Take(const CopyId& copy) {
    const std::lock_guard lock(mutex_);
    const auto kept = files_.extract(copy);
    return kept ? kept.mapped() : nullptr;
  }

  // Whether some file was not kept since the last call, so that its sync proves nothing.
  bool TakeOverflow() {
    const std::lock_guard lock(mutex_);
    return std::exchange(overflowed_, false);
  }

 private:
  const size_t most_files_;
  std::mutex mutex_;
  std::map<CopyId, std::shared_ptr<File>> files_;
  bool overflowed_ = false;
};

}  // namespace harbor
