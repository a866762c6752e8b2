#include "core/runtime/signal.h"

namespace harbor {

void Signal::Awaiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  if (signal_ != nullptr) signal_->waiters_.PutBefore(*this);
  if (deadline_ == kNever) return;
  timed_by_ = Loop::current;
  timer_ = timed_by_->At(deadline_, [this] { Resume(); });
}

void Signal::Awaiter::EndWait() {
  Leave();
  if (timed_by_ != nullptr) std::exchange(timed_by_, nullptr)->Cancel(timer_);
}

void Signal::Awaiter::Resume() {
  EndWait();
  handle_.resume();
}

// The waiter may be cancelled before its turn, so the callback has its ticket and not its address.
void Signal::NotifyFirst() {
  Loop& loop = *Loop::current;
  auto& waiter = static_cast<Awaiter&>(*waiters_.next());
  loop.notified_.PutBefore(waiter);
  waiter.ticket_ = ++loop.last_ticket_;
  loop.Post([&loop, ticket = waiter.ticket_] { ResumeIfWaiting(loop, ticket); });
}

void Signal::ResumeIfWaiting(Loop& loop, uint64_t ticket) {
  for (Link* link = loop.notified_.next(); link != &loop.notified_; link = link->next()) {
    auto& waiter = static_cast<Awaiter&>(*link);
    if (waiter.ticket_ == ticket) return waiter.Resume();
    if (waiter.ticket_ > ticket) return;
  }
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
