#pragma once

#include <atomic>
#include <mutex>
#include <unordered_map>

#include "core/system/thread_pool.h"
#include "log/rocks/file_bridge.h"
#include "log/rocks/read_window.h"

namespace harbor {

// Threads that wait for tables on behalf of readers. One for each node.
struct ReadHelpers {
  ThreadPool threads;
  std::atomic<int> busy = 0;
  std::atomic<size_t> fetching = 0;  // The threads that share the window.
  ReadWindow window;
};

// Sets `value` and returns true, or returns false if the row cannot be read.
using TryGetRow = std::function<bool(BytesView row_key, std::optional<Bytes>& value)>;

// Snapshot's GetMany and GetCached, for one snapshot of tables on a StoreFileSystem. Looks each row
// up in the caches, fetches the small blocks that they lack together, and tries again. The rest
// take a thread for each read. Thread-safe.
class RowFetcher {
 public:
  RowFetcher(TryGetRow get, FileBridge& bridge, ReadHelpers& helpers)
      : get_(std::move(get)), bridge_(bridge), helpers_(helpers) {}

  FetchedRows GetMany(std::vector<Bytes> row_keys);
  FetchedRows GetCached(std::vector<Bytes> row_keys);

 private:
  class Fetch;

  const TryGetRow get_;
  FileBridge& bridge_;
  ReadHelpers& helpers_;

  // The block that GetCached found each row to lack, which spares GetMany its first try.
  std::mutex mutex_;
  std::unordered_map<Bytes, FileRange> lacking_;
};

}  // namespace harbor
