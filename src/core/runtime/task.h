#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "core/base/error.h"

namespace harbor {

namespace detail {

template <class T>
struct TaskValue {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T Take() { return std::move(*value); }
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void Take() {}
};

}  // namespace detail

// A coroutine that starts when awaited. Destroying it cancels it where it waits: its locals are
// destroyed and it never resumes. So take parameters by value unless the caller awaits at once,
// and never write a coroutine as a lambda with captures.
template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskValue<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { thrown = std::current_exception(); }

    std::coroutine_handle<> caller;
    std::exception_ptr thrown;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() {
    if (handle_.promise().thrown) std::rethrow_exception(handle_.promise().thrown);
    return handle_.promise().Take();
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

template <class T>
using ValueOf = std::conditional_t<std::is_void_v<T>, Done, T>;

// Turns a thrown Error into a Result.
template <class T>
Task<Result<ValueOf<T>>> Try(Task<T> task) {
  try {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      co_return Done{};
    } else {
      co_return co_await task;
    }
  } catch (const Error& error) {
    co_return error;
  }
}

}  // namespace harbor
