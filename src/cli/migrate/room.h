#pragma once

#include <condition_variable>
#include <mutex>

#include "core/base/types.h"

namespace harbor::migrate {

// The memory that an import may take in its source. Redis counts unsent replies against its limits,
// and beyond those it evicts keys, refuses writes or drops clients. Thread-safe.
//
// Invariant: the replies that all readers await are expected to fit a quarter of what the source
// has free, or else only one reader awaits any.
class Room {
 public:
  static constexpr size_t kReaders = 8;
  static constexpr size_t kUnlimited = SIZE_MAX;
  static constexpr size_t kMostRoundBytes = 16 * kMiB;

  // Waits until there is room for one round of questions, and holds it.
  class Round {
   public:
    Round(Room& room, size_t bytes);
    Round(const Round&) = delete;
    ~Round();
    // The source has dropped the connection, perhaps for a limit that it does not show.
    void NoteDrop();

   private:
    Room& room_;
    const size_t bytes_;
  };

  // Before each scan. Rounds start small, and after a drop they grow only half as large as before.
  void Restart();
  void SetFree(size_t bytes);
  size_t free() const;
  // Whether the source has any limit, so that sizes must be found out before values are read.
  bool is_limited() const;
  // What one reader should ask for at once.
  size_t round_bytes() const;

 private:
  static constexpr size_t kLeastRoundBytes = 32 * kKiB;

  size_t capacity() const { return free_ / 4; }

  mutable std::mutex mutex_;
  std::condition_variable moved_;
  size_t free_ = kUnlimited;
  size_t taken_ = 0;
  size_t grown_to_ = kLeastRoundBytes;
  size_t ceiling_ = kMostRoundBytes;
  bool was_dropped_ = false;
  // Rounds go in the order in which they came, so that small ones do not starve a large one.
  uint64_t rounds_come_ = 0;
  uint64_t rounds_begun_ = 0;
};

}  // namespace harbor::migrate
