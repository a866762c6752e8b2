#include "testkit/world/scheduler.h"

#include "testkit/world/sim_loop.h"

namespace harbor::sim {

constexpr uint64_t kMostEventsAtOneTime = 2'000'000;

Scheduler::EventId Scheduler::Add(SimLoop& loop, Instant when, Loop::Callback callback) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[index];
  slot.callback = std::move(callback);
  slot.loop = &loop;
  const EventId event{uint64_t{++slot.uses} << 32 | index};
  queue_.push({std::max(when, now_), next_order_++, event});
  return event;
}

Scheduler::Slot* Scheduler::Find(EventId event) {
  const auto index = static_cast<uint32_t>(Raw(event));
  if (index >= slots_.size()) return nullptr;
  Slot& slot = slots_[index];
  return slot.loop != nullptr && slot.uses == Raw(event) >> 32 ? &slot : nullptr;
}

// Hands the callback over, since running or destroying it may add events and move the slots.
Loop::Callback Scheduler::Release(Slot& slot) {
  slot.loop = nullptr;
  free_slots_.push_back(&slot - slots_.data());
  return std::exchange(slot.callback, nullptr);
}

void Scheduler::Cancel(EventId event) {
  if (Slot* slot = Find(event)) Release(*slot);
}

void Scheduler::Requeue(EventId event) { queue_.push({now_, next_order_++, event}); }

void Scheduler::CancelAllOf(const SimLoop& loop) {
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].loop == &loop) Release(slots_[index]);
  }
}

bool Scheduler::Step(Instant limit) {
  while (!queue_.empty() && queue_.top().when <= limit) {
    const Due due = queue_.top();
    queue_.pop();
    Slot* slot = Find(due.event);
    if (slot == nullptr) continue;
    if (due.when > now_) events_at_this_time_ = 0;
    now_ = due.when;
    SimLoop& loop = *slot->loop;
    if (loop.HoldIfPaused(due.event)) continue;
    if (++events_at_this_time_ > kMostEventsAtOneTime) {
      throw std::logic_error(loop.name() + " spins without waiting");
    }
    ++events_run_;
    Trace(now_.time_since_epoch().count());
    const SimLoop::Entered entered(loop);
    Release (*slot)();
    return true;
  }
  now_ = std::max(now_, limit);
  return false;
}

}  // namespace harbor::sim
