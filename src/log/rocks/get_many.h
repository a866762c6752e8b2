#pragma once

#include <atomic>
#include <mutex>
#include <unordered_map>

#include "core/runtime/flow_window.h"
#include "core/system/thread_pool.h"
#include "log/rocks/file_bridge.h"
#include "log/rocks/tree_search.h"

namespace harbor {

// What a node's lookups share.
struct ReadHelpers {
  // Of blocks awaited from holders. On busy disks they queue until their holders seem slow, and
  // reading around those multiplies the load. But a batch is as slow as its slowest holder,
  // whatever our own depth. So it narrows only if over a fifth of batches outlast even reading
  // around.
  static constexpr FlowWindow::Shape kWindowShape{.least = 128,
                                                  .first = 512,
                                                  .most = 512,
                                                  .prompt = 150ms,
                                                  .widening = 1.0 / 64,
                                                  .narrowing = 1.0 / 16};

  explicit ReadHelpers(std::shared_ptr<rocksdb::Cache> blocks)
      : cache(std::make_shared<BlockCache>(std::move(blocks))) {}

  const std::shared_ptr<BlockCache> cache;
  ThreadPool threads;
  std::atomic<int> busy = 0;
  std::atomic<size_t> fetching = 0;  // The threads that share the window.
  FlowWindow window{kWindowShape};
};

// One snapshot of tables.
class SearchedSnapshot {
 public:
  virtual ~SearchedSnapshot() = default;
  // Tables that read as the snapshot does, or null if there are none any more.
  virtual std::shared_ptr<const TreeSearch> Tree() const = 0;
  // By RocksDB. Sets `value` and returns true, or returns false if the row cannot be read.
  virtual bool GetHard(BytesView row_key, std::optional<Bytes>& value) const = 0;
};

// Snapshot's GetMany, GetCached and GetOnLoop. Looks each row up as far as this node can, fetches
// the blocks that they lack together, and goes on. Hard rows take a thread for each read.
// Thread-safe.
class RowFetcher {
 public:
  RowFetcher(const SearchedSnapshot& snapshot, FileBridge& bridge, ReadHelpers& helpers)
      : snapshot_(snapshot), bridge_(bridge), helpers_(helpers) {}

  FetchedRows GetMany(std::vector<Bytes> row_keys);
  FetchedRows GetCached(std::vector<Bytes> row_keys);
  Task<FetchedRows> GetOnLoop(std::shared_ptr<const TreeSearch> tree, std::vector<Bytes> row_keys);
  // Leaves out the row if it is hard or cannot be read.
  FetchedRows GetEasy(BytesView row_key);

 private:
  class Fetch;
  struct Stopped {
    std::weak_ptr<const TreeSearch> tree;
    Lookup lookup;
  };

  const SearchedSnapshot& snapshot_;
  FileBridge& bridge_;
  ReadHelpers& helpers_;

  // The lookups that GetCached could not finish, for GetMany to go on with.
  std::mutex mutex_;
  std::unordered_map<Bytes, Stopped> stopped_;
};

}  // namespace harbor
