#pragma once

#include <functional>

#include "core/runtime/link.h"
#include "core/runtime/task.h"

namespace harbor {

// Owns background tasks and cancels them when destroyed. Declare it as the last member, so that it
// goes before what its tasks use. A task must not destroy or cancel its own scope.
class Scope {
 public:
  // An Error that escapes a task goes to `on_error`; without one it stops the process.
  explicit Scope(std::function<void(const Error&)> on_error = {})
      : on_error_(std::move(on_error)) {}
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  ~Scope() { Cancel(); }

  // Runs `task` at once, until it first waits.
  void Spawn(Task<> task);
  void Cancel();
  size_t size() const { return size_; }

 private:
  struct Root;
  Root Run(Task<> task);

  std::function<void(const Error&)> on_error_;
  Link running_;
  size_t size_ = 0;
};

}  // namespace harbor
