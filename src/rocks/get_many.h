#pragma once

#include <atomic>

#include "state/engine.h"
#include "system/thread_pool.h"

namespace harbor {

// Threads that wait for tables on behalf of readers. One for each node.
struct ReadHelpers {
  ThreadPool threads;
  std::atomic<int> busy = 0;
};

// Sets `value` and returns true, or returns false if the row cannot be read.
using TryGetRow = std::function<bool(BytesView row_key, std::optional<Bytes>& value)>;

// Snapshot::GetMany, for a snapshot of tables on a StoreFileSystem. Looks each row up in the
// caches, and then reads those that need a file on several threads.
FetchedRows GetManyFromTables(const TryGetRow& get, ReadHelpers& helpers,
                              std::vector<Bytes> row_keys);

}  // namespace harbor
