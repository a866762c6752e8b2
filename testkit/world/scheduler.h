#pragma once

#include <queue>

#include "core/base/error.h"
#include "core/runtime/loop.h"
#include "testkit/world/rng.h"

namespace harbor::sim {

class SimLoop;

// Simulated time, and the one queue of everything that will happen.
class Scheduler {
 public:
  using EventId = Loop::TimerId;
  static constexpr Instant kStart{1h};

  explicit Scheduler(uint64_t seed) : rng_(seed) {}

  Instant now() const { return now_; }
  Rng& rng() { return rng_; }
  uint64_t events_run() const { return events_run_; }

  // Two runs with the same hash did the same things at the same times.
  uint64_t trace_hash() const { return trace_hash_; }
  void Trace(uint64_t fact) { trace_hash_ = Mix(trace_hash_ + fact); }

  // Events due at one time run in the order added.
  EventId Add(SimLoop& loop, Instant when, Loop::Callback callback);
  void Cancel(EventId event);
  // Makes an event that a paused loop held back due again.
  void Requeue(EventId event);
  void CancelAllOf(const SimLoop& loop);

  // Runs the next event and returns true, or moves time to `limit` if none is due by then.
  // Throws std::logic_error if events go on without time passing.
  bool Step(Instant limit);

 private:
  struct Slot {
    Loop::Callback callback;
    SimLoop* loop = nullptr;
    uint32_t uses = 0;  // Tells an event from earlier ones in the same slot.
  };

  struct Due {
    Instant when;
    uint64_t order;
    EventId event;
    bool operator<(const Due& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  Slot* Find(EventId event);
  Loop::Callback Release(Slot& slot);

  Rng rng_;
  Instant now_ = kStart;
  uint64_t next_order_ = 0;
  uint64_t events_run_ = 0;
  uint64_t events_at_this_time_ = 0;
  uint64_t trace_hash_ = 0;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::priority_queue<Due> queue_;
};

}  // namespace harbor::sim
