#pragma once

#include <utility>

namespace harbor {

// What the thread that calls the file system is doing. RocksDB does not say.
// A cache prober's reads fail at once.
enum class ThreadRole { kReader, kCacheProber, kOpener, kFlusher, kCompactor };

inline thread_local ThreadRole thread_role = ThreadRole::kReader;

class ScopedRole {
 public:
  explicit ScopedRole(ThreadRole role) : earlier_(std::exchange(thread_role, role)) {}
  ScopedRole(const ScopedRole&) = delete;
  ~ScopedRole() { thread_role = earlier_; }

 private:
  ThreadRole earlier_;
};

}  // namespace harbor
