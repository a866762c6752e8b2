#pragma once

#include "core/runtime/future.h"

namespace harbor {

// The duty to set a Future. Dropped unset, as when its log closes, it fails the future.
template <class T = Done>
class Promise {
 public:
  Promise() = default;
  Promise(Promise&& other) noexcept
      : future_(std::exchange(other.future_, std::nullopt)), if_dropped_(other.if_dropped_) {}
  Promise& operator=(Promise&&) = delete;
  // NOLINTNEXTLINE(bugprone-exception-escape): only running out of memory throws here.
  ~Promise() {
    if (future_ && !future_->ready()) {
      future_->Set(Error(if_dropped_, "the log is moving to another node"));
    }
  }

  Future<T> future() const { return *future_; }
  void Set(Result<T> result) { future_->Set(std::move(result)); }
  // From here on the work may take effect even if the promise is dropped.
  void MayTakeEffect() { if_dropped_ = Fault::kUnknownOutcome; }

 private:
  std::optional<Future<T>> future_{std::in_place};
  Fault if_dropped_ = Fault::kNotOwner;
};

template <class T>
Task<> Fulfil(Promise<ValueOf<T>> promise, Task<T> task) {
  promise.Set(co_await Try(std::move(task)));
}

// Runs `task` in `scope` for a caller that may outlive the scope.
template <class T>
Future<ValueOf<T>> Start(Scope& scope, Task<T> task) {
  Promise<ValueOf<T>> promise;
  auto future = promise.future();
  scope.Spawn(Fulfil(std::move(promise), std::move(task)));
  return future;
}

template <class T>
Future<T> Failed(Fault fault, const std::string& message) {
  Future<T> future;
  future.Set(Error(fault, message));
  return future;
}

// Runs tasks until the first ends, cancels the others, and ends as it did.
template <class... Tasks>
Task<> FirstOf(Tasks... tasks) {
  Gather<> race;
  (race.Add(0, std::move(tasks)), ...);
  auto first = co_await race.Next();
  *first->result;
}

inline Task<> Pause(Duration time) { co_await Sleep(time); }

}  // namespace harbor
