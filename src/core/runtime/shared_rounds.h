#pragma once

#include "core/runtime/future.h"

namespace harbor {

// Runs a check for many callers at once. Each gets the outcome of a round that began after it
// asked.
class SharedRounds {
 public:
  // A round first waits for `gathering`, so that more callers share it.
  explicit SharedRounds(std::function<Task<>()> round, Duration gathering = {})
      : round_(std::move(round)), gathering_(gathering) {
    scope_.Spawn(Run());
  }

  void set_gathering(Duration gathering) { gathering_ = gathering; }

  Task<> Join() {
    const Future<> outcome = waiting_.emplace_back();
    asked_.Notify();
    co_await outcome.Get();
  }

 private:
  Task<> Run() {
    while (true) {
      while (waiting_.empty()) {
        co_await asked_.Wait();
      }
      if (gathering_ > 0s) co_await Sleep(gathering_);
      const std::vector<Future<>> sharing = std::exchange(waiting_, {});
      const Result<> outcome = co_await Try(round_());
      for (const Future<>& future : sharing) {
        future.Set(outcome);
      }
    }
  }

  std::function<Task<>()> round_;
  Duration gathering_;
  std::vector<Future<>> waiting_;
  Signal asked_;
  Scope scope_;
};

}  // namespace harbor
