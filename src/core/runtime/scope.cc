#include "core/runtime/scope.h"

namespace harbor {

// A coroutine that is listed in its scope for as long as its frame exists.
struct Scope::Root {
  struct promise_type {
    promise_type(Scope& owner, Task<>& /*task*/) : scope(owner) {
      const auto self = std::coroutine_handle<promise_type>::from_promise(*this);
      place = scope.running_.insert(scope.running_.end(), self);
    }
    ~promise_type() { scope.running_.erase(place); }

    Root get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    Scope& scope;
    std::list<std::coroutine_handle<>>::iterator place;
  };
};

Scope::Root Scope::Run(Task<> task) {
  try {
    co_await task;
  } catch (const Error& error) {
    if (!on_error_) throw;
    on_error_(error);
  }
}

void Scope::Spawn(Task<> task) { Run(std::move(task)); }

void Scope::Cancel() {
  while (!running_.empty()) {
    running_.back().destroy();
  }
}

}  // namespace harbor
