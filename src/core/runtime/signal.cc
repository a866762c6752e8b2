#include "core/runtime/signal.h"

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
  mutex->WakeFirst();
}

void Mutex::WakeFirst() {
  if (!locked_ && !line_.empty()) line_.front().Notify();
}

Task<Mutex::Guard> Mutex::Lock() {
  // Leaves the line even if it is cancelled, and then passes its turn on.
  struct InLine {
    Mutex& mutex;
    std::list<Signal>::iterator place;
    ~InLine() {
      mutex.line_.erase(place);
      mutex.WakeFirst();
    }
  };
  const InLine in_line{*this, line_.emplace(line_.end())};
  while (locked_ || in_line.place != line_.begin()) {
    co_await in_line.place->Wait();
  }
  locked_ = true;
  co_return Guard(this);
}

}  // namespace harbor
