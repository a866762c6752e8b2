#include "core/runtime/scope.h"

namespace harbor {

// A coroutine that is listed in its scope for as long as its frame exists.
struct Scope::Root {
  struct promise_type : Link {
    promise_type(Scope& owner, Task<>& /*task*/) : scope(owner) {
      scope.running_.PutBefore(*this);
      ++scope.size_;
    }
    ~promise_type() { --scope.size_; }

    Root get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    Scope& scope;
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
  while (!running_.alone()) {
    auto& newest = static_cast<Root::promise_type&>(*running_.previous());
    std::coroutine_handle<Root::promise_type>::from_promise(newest).destroy();
  }
}

}  // namespace harbor
