#pragma once

#include <coroutine>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "core/runtime/loop.h"
#include "core/runtime/task.h"

namespace harbor {

// A condition variable for coroutines. Waiters resume from the loop, never inside Notify. Neither
// waiting nor notifying allocates.
class Signal {
 public:
  // Yields true if notified, false at the deadline.
  class [[nodiscard]] Awaiter : private Link {
   public:
    Awaiter(Signal* signal, Instant deadline) : signal_(signal), deadline_(deadline) {}
    Awaiter(const Awaiter&) = delete;
    ~Awaiter() { EndWait(); }

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> handle);
    bool await_resume() const { return ticket_ != 0; }

   private:
    friend Signal;
    void EndWait();
    void Resume();

    Signal* signal_;
    Instant deadline_;
    std::coroutine_handle<> handle_;
    Loop* timed_by_ = nullptr;
    Loop::TimerId timer_{};
    uint64_t ticket_ = 0;  // Given when it is notified.
  };

  Awaiter Wait(Instant deadline = kNever) { return {this, deadline}; }
  Awaiter WaitFor(Duration limit) { return {this, Now() + limit}; }
  // Wakes all who wait now.
  void Notify() {
    while (!waiters_.alone()) {
      NotifyFirst();
    }
  }

 private:
  void NotifyFirst();
  static void ResumeIfWaiting(Loop& loop, uint64_t ticket);

  Link waiters_;
};

inline Signal::Awaiter SleepUntil(Instant when) { return {nullptr, when}; }
inline Signal::Awaiter Sleep(Duration time) { return {nullptr, Loop::current->EndOfSleep(time)}; }

// Lets coroutines take turns, first come first served.
class Mutex {
 public:
  struct Unlock {
    void operator()(Mutex* mutex) const;
  };
  using Guard = std::unique_ptr<Mutex, Unlock>;

  Task<Guard> Lock();
  bool locked() const { return locked_; }
  bool awaited() const { return !line_.empty(); }

 private:
  void WakeFirst();

  bool locked_ = false;
  std::list<Signal> line_;
};

}  // namespace harbor
