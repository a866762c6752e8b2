#include "runtime/signal.h"

namespace harbor {

void Signal::Waiter::Resume() {
  if (handle) std::exchange(handle, nullptr).resume();
}

Signal::Awaiter::~Awaiter() {
  if (waiter_) waiter_->handle = nullptr;
  if (timer_) loop_->Cancel(*timer_);
}

void Signal::Awaiter::await_suspend(std::coroutine_handle<> handle) {
  loop_ = Loop::current;
  waiter_ = std::make_shared<Waiter>(Waiter{handle});
  if (signal_ != nullptr) {
    auto& waiters = signal_->waiters_;
    // Waiters that timed out would pile up on a signal that is never notified.
    if (waiters.size() == waiters.capacity()) {
      std::erase_if(waiters, [](const auto& waiter) { return !waiter->handle; });
    }
    waiters.push_back(waiter_);
  }
  if (deadline_ != kNever) {
    timer_ = loop_->At(deadline_, [waiter = waiter_] { waiter->Resume(); });
  }
}

void Signal::Notify() {
  for (auto& waiter : waiters_) {
    if (!waiter->handle) continue;
    waiter->notified = true;
    Loop::current->Post([waiter = std::move(waiter)] { waiter->Resume(); });
  }
  waiters_.clear();
}

void Mutex::Unlock::operator()(Mutex* mutex) const {
  mutex->locked_ = false;
  mutex->released_.Notify();
}

Task<Mutex::Guard> Mutex::Lock() {
  // Counts this waiter even if it is cancelled, and then passes its turn on.
  struct InLine {
    Mutex& mutex;
    ~InLine() {
      --mutex.waiting_;
      if (!mutex.locked_) mutex.released_.Notify();
    }
  };
  const bool others_first = waiting_++ > 0;
  const InLine in_line{*this};
  if (others_first) co_await released_.Wait();
  while (locked_) {
    co_await released_.Wait();
  }
  locked_ = true;
  co_return Guard(this);
}

}  // namespace harbor
