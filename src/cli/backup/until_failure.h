#pragma once

#include "core/runtime/future.h"

namespace harbor {

// As ForEach, but the first error cancels the rest and is thrown. A store that is down would
// otherwise be waited for once for each of thousands of objects.
inline Task<> ForEachUntilFailure(size_t count, size_t parallel,
                                  std::function<Task<>(size_t)> start,
                                  std::function<void(size_t done)> progress) {
  Gather<> running;
  for (size_t started = 0, done = 0; done < count; ++done) {
    progress(done);
    for (; started < count && running.pending() < parallel; ++started) {
      running.Add(started, start(started));
    }
    *(co_await running.Next()).value().result;
  }
}

}  // namespace harbor
