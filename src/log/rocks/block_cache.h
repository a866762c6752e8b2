#pragma once

#include <rocksdb/cache.h>

#include <array>
#include <atomic>
#include <cstring>

#include "core/base/types.h"

namespace harbor {

// Keeps lookups' unpacked blocks in the cache that RocksDB's scans use too, so that a node has one
// budget for both. Thread-safe.
class BlockCache {
 public:
  struct Key {
    uint64_t table = 0;  // From NewTable.
    uint64_t offset = 0;
  };

  // A block stays in memory, and counts against the cache, while this holds it.
  class Held {
   public:
    explicit operator bool() const { return handle_ != nullptr; }
    BytesView bytes() const {
      return *static_cast<const Bytes*>(handle_.get_deleter().cache->Value(handle_.get()));
    }

   private:
    friend class BlockCache;
    struct Release {
      void operator()(rocksdb::Cache::Handle* handle) const { cache->Release(handle); }
      rocksdb::Cache* cache;
    };
    std::unique_ptr<rocksdb::Cache::Handle, Release> handle_;
  };

  explicit BlockCache(std::shared_ptr<rocksdb::Cache> cache)
      : cache_(std::move(cache)), most_held_(cache_->GetCapacity() / 4 * 3) {}

  uint64_t NewTable() { return cache_->NewId(); }
  Held Find(Key key) { return Hold(cache_->Lookup(SliceOf(key))); }
  Held Add(Key key, Bytes block, size_t other_bytes = 0) {
    rocksdb::Cache::Handle* handle = nullptr;
    const size_t charge = block.capacity() + other_bytes;
    const auto destroy = [](const rocksdb::Slice&, void* bytes) {
      delete static_cast<Bytes*>(bytes);
    };
    // It cannot fail, since the capacity is not strict.
    cache_->Insert(SliceOf(key), new Bytes(std::move(block)), charge, destroy, &handle)
        .PermitUncheckedError();
    return Hold(handle);
  }
  // Holds bytes that nobody will look for, and counts others that are kept with them.
  Held Charge(Bytes bytes, size_t other_bytes = 0) {
    const Key key{NewTable()};
    Held held = Add(key, std::move(bytes), other_bytes);
    cache_->Erase(SliceOf(key));
    return held;
  }
  // For one log's resident filters. It follows the cache's size, and the number of logs.
  size_t FilterShare() const { return cache_->GetCapacity() / 3 * 2 / std::max<size_t>(logs, 1); }
  // Whether more blocks may be held for as long as their tables last.
  bool HasRoomToKeep() const { return cache_->GetPinnedUsage() < most_held_; }

  std::atomic<size_t> logs = 0;

 private:
  // RocksDB's own keys are a byte shorter, so none can be the same.
  class SliceOf {
   public:
    explicit SliceOf(Key key) { std::memcpy(bytes_.data(), &key, sizeof key); }
    operator rocksdb::Slice() const { return {bytes_.data(), bytes_.size()}; }

   private:
    std::array<char, sizeof(Key) + 1> bytes_{};
  };

  Held Hold(rocksdb::Cache::Handle* handle) {
    Held held;
    held.handle_ = {handle, {cache_.get()}};
    return held;
  }

  const std::shared_ptr<rocksdb::Cache> cache_;
  const size_t most_held_;
};

}  // namespace harbor
