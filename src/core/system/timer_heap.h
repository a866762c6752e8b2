#pragma once

#include <vector>

#include "core/runtime/loop.h"

namespace harbor {

// Timers by deadline, then in the order added. Adding and removing allocate nothing once warm.
class TimerHeap {
 public:
  Loop::TimerId Add(Instant when, Loop::Callback callback);
  // Does nothing if the timer is gone.
  void Remove(Loop::TimerId timer);
  // kNever if there are no timers.
  Instant Earliest() const { return heap_.empty() ? kNever : heap_.front().when; }
  Loop::Callback PopEarliest() { return Take(0); }

 private:
  struct Entry {
    Instant when;
    uint64_t sequence;
    uint32_t slot;
    auto operator<=>(const Entry&) const = default;
  };

  // A timer's id is its slot's number and generation, so that an old id matches nothing.
  struct Slot {
    Loop::Callback callback;
    uint32_t generation = 1;
    uint32_t place = 0;
  };

  Loop::Callback Take(size_t place);
  // Moves `entry` from the hole at `place` to where it belongs.
  void Settle(size_t place, Entry entry);
  void Put(size_t place, const Entry& entry);

  std::vector<Entry> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t next_sequence_ = 0;
};

}  // namespace harbor
