#pragma once

#include "core/base/fullness.h"
#include "core/runtime/disk.h"
#include "core/runtime/rpc.h"
#include "storage/blocks/messages.h"

namespace harbor {

class LocalCache;

constexpr uint64_t kLeastAutomaticReserve = 512 * kMiB;

struct BlockStoreOptions {
  uint64_t disk_limit = 0;          // Use no more than this; 0 is the whole disk.
  uint64_t disk_reserve = 0;        // For takeover and freeing space; 0 follows what is stored.
  uint64_t flush_bytes = 0;         // Of the largest flush, which the reserve must have room for.
  size_t journal_bytes = 2 * kMiB;  // Each of the two journal files.
  size_t extra_open_copies = 0;     // See WrittenFiles. A lap with more copies is written twice.
  Duration sync_interval = 800us;   // Between shared syncs, once the disk has stalled.
  Duration rest_after = 10min;      // A table's copy takes appends, and memory, for this long.
  Duration slow_disk = 40ms;        // A disk may count as slow once commits keep waiting this long.
  std::shared_ptr<LocalCache> cache;  // If there is one, it shares the disk and must give way.
};

// A node's disk: everything under blocks/. Serves storage/blocks/messages.h.
class BlockStore {
 public:
  struct Usage {
    uint64_t disk_bytes = 0;
    uint64_t free_bytes = 0;
    Fullness fullness = Fullness::kRoomy;
    uint64_t bytes_read_for_repair = 0;
    bool busy = false;  // Log commits and reads have lately been more than a trickle.
    uint64_t reserve_bytes = 0;
    Headroom headroom = Headroom::kAmple;
  };

  // Replays the journal and registers the handlers.
  static Task<std::unique_ptr<BlockStore>> Open(std::shared_ptr<Disk> disk, RpcServer& server,
                                                Incarnation incarnation, BlockStoreOptions options);
  virtual ~BlockStore() = default;

  virtual Usage usage() const = 0;
  // As WriteWatch::problem, or why the journal cannot be read.
  virtual std::string write_problem() const = 0;
  // As CommitWaits::TakeLongest.
  virtual std::optional<Duration> TakeLongestCommitWait() = 0;
  // Since the node started.
  virtual uint64_t bytes_appended() const = 0;
  // What the handlers do, for callers on this node.
  virtual Task<Empty> Append(AppendBlocks request) = 0;
  virtual Task<Bytes> Read(ReadBlocks request) = 0;
  virtual Task<CopyList> List(LogId log) = 0;
  virtual CopyList Directories(LogId log) const = 0;
  // The logs of which it may have a copy, in order. Uses no disk.
  virtual std::vector<LogId> Logs() = 0;
  // Deletes all copies and the folder of a log that will never have an owner again.
  virtual Task<> Erase(LogId log) = 0;
  // From now on, refuses appends, fences, vouching and deletes by epochs of earlier generations.
  virtual void RequireGeneration(uint32_t generation) = 0;
};

}  // namespace harbor
