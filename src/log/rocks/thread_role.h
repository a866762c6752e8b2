#pragma once

#include <cstdint>
#include <utility>

namespace harbor {

// What the thread that calls the file system is doing. RocksDB does not say.
// A prefetcher's large reads fail at once.
// The threads that RocksDB starts for a moment are unnamed, since no call tells us of them.
enum class ThreadRole { kUnnamed, kReader, kPrefetcher, kOpener, kFlusher, kCompactor };

inline thread_local ThreadRole thread_role = ThreadRole::kUnnamed;

// How many reads of tables have failed on this thread. RocksDB 7.8 loses some of these errors: a
// scan among range deletes can skip the table and report success.
inline thread_local uint64_t failed_table_reads = 0;

class ScopedRole {
 public:
  explicit ScopedRole(ThreadRole role) : earlier_(std::exchange(thread_role, role)) {}
  ScopedRole(const ScopedRole&) = delete;
  ~ScopedRole() { thread_role = earlier_; }

 private:
  ThreadRole earlier_;
};

}  // namespace harbor
