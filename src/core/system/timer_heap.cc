#include "core/system/timer_heap.h"

#include <utility>

namespace harbor {

Loop::TimerId TimerHeap::Add(Instant when, Loop::Callback callback) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot].callback = std::move(callback);
  heap_.emplace_back();
  Settle(heap_.size() - 1, {when, next_sequence_++, slot});
  return Loop::TimerId{uint64_t{slots_[slot].generation} << 32 | slot};
}

void TimerHeap::Remove(Loop::TimerId timer) {
  const auto slot = static_cast<uint32_t>(Raw(timer));
  if (slot < slots_.size() && slots_[slot].generation == Raw(timer) >> 32) {
    Take(slots_[slot].place);
  }
}

Loop::Callback TimerHeap::Take(size_t place) {
  const uint32_t slot = heap_[place].slot;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (place < heap_.size()) Settle(place, last);
  ++slots_[slot].generation;
  free_slots_.push_back(slot);
  return std::exchange(slots_[slot].callback, nullptr);
}

void TimerHeap::Settle(size_t place, Entry entry) {
  while (place > 0 && entry < heap_[(place - 1) / 2]) {
    Put(place, heap_[(place - 1) / 2]);
    place = (place - 1) / 2;
  }
  for (size_t child = 2 * place + 1; child < heap_.size(); child = 2 * place + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (entry < heap_[child]) break;
    Put(place, heap_[child]);
    place = child;
  }
  Put(place, entry);
}

void TimerHeap::Put(size_t place, const Entry& entry) {
  heap_[place] = entry;
  slots_[entry.slot].place = place;
}

}  // namespace harbor
