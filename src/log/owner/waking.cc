#include "log/owner/waking.h"

namespace harbor {

Task<> WakeWaiters(LogEntries& entries, std::shared_ptr<KeyWaiters> waiters, Position seen) {
  while (true) {
    if (waiters->empty() || seen >= entries.last()) {
      seen = entries.last();
      co_await entries.grew().Wait();
      continue;
    }
    // They are nearly always in memory. If they cannot be read, each waiter's next try says why.
    auto runs = co_await Try(entries.Read(seen + 1, kMiB, Priority::kRead));
    if (!runs.ok() || runs->empty()) {
      seen = entries.last();
      continue;
    }
    for (const RunPtr& run : *runs) {
      waiters->Note(*run);
    }
    seen = runs->back()->last;
  }
}

}  // namespace harbor
