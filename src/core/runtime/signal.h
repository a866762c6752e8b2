#pragma once

#include <coroutine>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "core/runtime/loop.h"
#include "core/runtime/task.h"

namespace harbor {

// A condition variable for coroutines. Waiters resume from the loop, never inside Notify.
class Signal {
  struct Waiter {
    std::coroutine_handle<> handle;  // Null once resumed or cancelled.
    bool notified = false;
    void Resume();
  };

 public:
  // Yields true if notified, false at the deadline.
  class [[nodiscard]] Awaiter {
   public:
    Awaiter(Signal* signal, Instant deadline) : signal_(signal), deadline_(deadline) {}
    Awaiter(const Awaiter&) = delete;
    ~Awaiter();

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> handle);
    bool await_resume() const { return waiter_->notified; }

   private:
    Signal* signal_;
    Instant deadline_;
    Loop* loop_ = nullptr;
    std::optional<Loop::TimerId> timer_;
    std::shared_ptr<Waiter> waiter_;
  };

  Awaiter Wait(Instant deadline = kNever) { return {this, deadline}; }
  Awaiter WaitFor(Duration limit) { return {this, Now() + limit}; }
  // Wakes all who wait now.
  void Notify();

 private:
  std::vector<std::shared_ptr<Waiter>> waiters_;
};

inline Signal::Awaiter SleepUntil(Instant when) { return {nullptr, when}; }
inline Signal::Awaiter Sleep(Duration time) { return {nullptr, Now() + time}; }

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
