#pragma once

#include "log/rocks/file_bridge.h"
#include "log/rocks/table_format.h"
#include "storage/blocks/local_cache.h"

namespace harbor {

// One table, and the ranges of it that are on this node's disk: its tail, stand-ins for lost
// ranges, and copies of hot ones. Thread-safe. Calls may block.
class LocalTable {
 public:
  // Without a `cache`, nothing is ever local.
  LocalTable(std::shared_ptr<LocalCache> cache, std::string name, uint64_t size)
      : cache_(std::move(cache)), name_(std::move(name)), size_(size) {}

  const std::string& name() const { return name_; }
  uint64_t size() const { return size_; }

  // It is removed, or its end cannot be parsed.
  bool given_up() const { return given_up_; }
  std::optional<TableEnd> KnownEnd() const;

  bool Has(uint64_t offset, size_t size) const;
  // As LocalCache::Read, and false for a range that is not here.
  bool Read(uint64_t offset, std::span<char> out, bool may_wait) const;
  // Empty unless the range is here, and the system has it in memory. It is meant for the loop.
  std::optional<Bytes> ReadFromMemory(uint64_t offset, size_t size) const;

  // Where its rows end, or 0 until that is known. Never blocks.
  uint64_t TailOffset() const;
  // Whether the tail is not here, and might be. Never blocks.
  bool WantsTail() const;
  // These do what they can, and never throw. The first finds a tail that is on the disk already.
  void FindTail(FileBridge& bridge, Priority priority);
  void FetchTail(FileBridge& bridge, Priority priority);
  void FetchStandIn(FileBridge& bridge, uint64_t offset, size_t size);
  void DropStandIn(uint64_t offset);
  void FetchHot(FileBridge& bridge, uint64_t offset, size_t size);
  // Drops the hot ranges that were not read since the last call. Yields how many are left.
  size_t DropUnusedHot();
  // For a table that is removed.
  void DropAll();

 private:
  struct Range {
    uint64_t offset = 0;
    uint64_t size = 0;
    LocalCache::Held item;
    mutable bool was_used = true;
  };
  enum class Purpose : uint8_t { kTail, kStandIn, kHot };

  std::optional<Range> RangeWith(uint64_t offset, size_t size) const;
  std::optional<TableEnd> End(FileBridge& bridge, Priority priority);
  std::string CacheName(const TableEnd& end, const Range& range) const;
  void Keep(Range range, Purpose purpose);

  const std::shared_ptr<LocalCache> cache_;
  const std::string name_;
  const uint64_t size_;

  mutable std::mutex mutex_;  // Never held across a read.
  std::optional<TableEnd> end_;
  std::atomic<KeyId> key_{};  // Known once the end is.
  std::atomic<bool> given_up_ = false;
  Range tail_;
  std::map<uint64_t, Range> stand_ins_;
  std::map<uint64_t, Range> hot_;
};

// The tables of one engine. Thread-safe.
class LocalTables {
 public:
  explicit LocalTables(std::shared_ptr<LocalCache> cache) : cache_(std::move(cache)) {}

  // The name must be free.
  std::shared_ptr<LocalTable> Add(const std::string& name, uint64_t size);
  // Null if there is none.
  std::shared_ptr<LocalTable> Find(const std::string& name) const;
  std::shared_ptr<LocalTable> Take(const std::string& name);
  // In order of their names.
  std::vector<std::shared_ptr<LocalTable>> All() const;

 private:
  const std::shared_ptr<LocalCache> cache_;
  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<LocalTable>> tables_;
};

}  // namespace harbor
