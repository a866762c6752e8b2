#pragma once

#include <functional>

#include "core/base/types.h"
#include "core/runtime/link.h"

namespace harbor {

// Work off the loop has a bounded number of threads in each lane. Reading or writing tables waits
// for the loop and for local work, so it must never take the threads that those need. Nor must a
// silent name server.
enum class Lane : uint8_t { kLocal, kTables, kNames };

// A node's one protocol thread, with its clocks and randomness. The simulator replaces it.
// Unless a header says otherwise, every object belongs to one loop and takes no locks.
class Loop {
 public:
  using Callback = std::function<void()>;
  enum class TimerId : uint64_t {};

  virtual ~Loop() = default;

  virtual Instant Now() = 0;
  // Unlike Now, it goes on while the machine is suspended. The two are not comparable.
  virtual Instant BootNow() { return Now(); }
  virtual WallMs WallNow() = 0;
  virtual uint64_t Random() = 0;

  // Runs `callback` on the loop later, in the order posted.
  virtual void Post(Callback callback) = 0;
  // The same, and the only method that other threads may call.
  virtual void PostFromThread(Callback callback) = 0;
  // Runs `callback` once the work posted so far has sent its messages, and waiting ones are read.
  virtual void PostNextTurn(Callback callback) = 0;

  // When a sleep of that length ends. A long one may end a little later, to share a wake-up.
  virtual Instant EndOfSleep(Duration time) { return Now() + time; }
  virtual TimerId At(Instant when, Callback callback) = 0;
  // Does nothing if the timer has fired.
  virtual void Cancel(TimerId timer) = 0;

  // Runs `work`, which may block, on another thread, and then `then` on the loop, where both are
  // destroyed. It may wait for a thread behind other work of its lane.
  virtual void Offload(Callback work, Callback then, Lane lane) = 0;

  // The loop that is running on this thread.
  static inline thread_local Loop* current = nullptr;

 private:
  friend class Signal;
  Link notified_;  // Waiters that are posted to resume, by their tickets.
  uint64_t last_ticket_ = 0;
};

inline Instant Now() { return Loop::current->Now(); }
inline Instant BootNow() { return Loop::current->BootNow(); }
inline WallMs WallNow() { return Loop::current->WallNow(); }
inline uint64_t Random() { return Loop::current->Random(); }

constexpr Instant kNever = Instant::max();

}  // namespace harbor
