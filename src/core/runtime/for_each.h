#pragma once

#include <functional>

#include "core/runtime/future.h"

namespace harbor {

// Runs start(0) to start(count - 1), `parallel` at a time, and yields the outcomes in order.
template <class T>
Task<std::vector<Result<ValueOf<T>>>> ForEach(size_t count, size_t parallel,
                                              std::function<Task<T>(size_t)> start,
                                              std::function<void(size_t done)> progress = {}) {
  std::vector<Result<ValueOf<T>>> outcomes(count, Error(Fault::kUnavailable, "not started"));
  Gather<T> running;
  size_t started = 0;
  for (size_t done = 0; done < count; ++done) {
    if (progress) progress(done);
    for (; started < count && running.pending() < parallel; ++started) {
      running.Add(started, start(started));
    }
    auto finished = co_await running.Next();
    outcomes[finished->tag] = std::move(finished->result);
  }
  co_return outcomes;
}

}  // namespace harbor
