#pragma once

#include <deque>
#include <memory>

#include "core/runtime/scope.h"
#include "core/runtime/signal.h"

namespace harbor {

// The outcome of work that has already started. Copies share it: one sets it, one takes it.
template <class T = Done>
class Future {
 public:
  // Only the first call counts.
  void Set(Result<T> result) const {
    if (state_->result) return;
    state_->result.emplace(std::move(result));
    state_->ready.Notify();
  }

  bool ready() const { return state_->result.has_value(); }
  // Yields the value or throws the error.
  Task<T> Get() const { return Take(state_); }
  // Yields the error instead of throwing it.
  Task<Result<T>> Outcome() const { return TakeOutcome(state_); }

 private:
  struct State {
    std::optional<Result<T>> result;
    Signal ready;
  };

  static Task<Result<T>> TakeOutcome(std::shared_ptr<State> state) {
    if (!state->result) co_await state->ready.Wait();
    co_return std::move(*state->result);
  }
  static Task<T> Take(std::shared_ptr<State> state) {
    if (!state->result) co_await state->ready.Wait();
    co_return std::move(**state->result);
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Lets the loop send and receive first.
inline Task<Done> NextTurn() {
  const Future<> turn;
  Loop::current->PostNextTurn([turn] { turn.Set(Done{}); });
  return turn.Get();
}

// Runs `work` off the loop. It goes on if the caller is cancelled, so it must own all it touches.
template <class Work, class T = std::invoke_result_t<Work&>>
Task<ValueOf<T>> Blocking(Work work, Lane lane = Lane::kLocal) {
  struct Call {
    Work work;
    std::optional<Result<ValueOf<T>>> result;
  };
  auto call = std::make_shared<Call>(Call{std::move(work), std::nullopt});
  const auto run = [call = call.get()] {
    try {
      if constexpr (std::is_void_v<T>) {
        call->work();
        call->result.emplace(Done{});
      } else {
        call->result.emplace(call->work());
      }
    } catch (const Error& error) {
      call->result.emplace(error);
    }
  };
  Future<ValueOf<T>> future;
  Loop::current->Offload(run, [call, future] { future.Set(std::move(*call->result)); }, lane);
  return future.Get();
}

// The same, for work that may use an engine or its snapshots.
template <class Work>
auto BlockingOnTables(Work work) {
  return Blocking(std::move(work), Lane::kTables);
}

// For work that is usually too short to be worth another thread.
template <class Work>
Task<std::invoke_result_t<Work&>> BlockingIf(bool is_long, Work work) {
  if (!is_long) co_return work();
  co_return co_await Blocking(std::move(work));
}

// Runs tasks side by side and hands over their outcomes as they finish. Cancels the rest when
// destroyed.
template <class T = void>
class Gather {
 public:
  struct Finished {
    size_t tag;
    Result<ValueOf<T>> result;
  };

  void Add(size_t tag, Task<T> task) {
    ++pending_;
    scope_.Spawn(Collect(tag, std::move(task)));
  }

  // How many outcomes Next has yet to hand over.
  size_t pending() const { return pending_; }

  // Yields nothing at the deadline, or when none is pending.
  Task<std::optional<Finished>> Next(Instant deadline = kNever) {
    if (finished_.empty() && pending_ > 0) co_await arrived_.Wait(deadline);
    if (finished_.empty()) co_return std::nullopt;
    Finished first = std::move(finished_.front());
    finished_.pop_front();
    --pending_;
    co_return first;
  }

 private:
  Task<> Collect(size_t tag, Task<T> task) {
    auto result = co_await Try(std::move(task));
    finished_.push_back({tag, std::move(result)});
    arrived_.Notify();
  }

  size_t pending_ = 0;
  std::deque<Finished> finished_;
  Signal arrived_;
  Scope scope_;
};

}  // namespace harbor
