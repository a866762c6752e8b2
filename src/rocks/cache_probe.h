#pragma once

#include "rocks/file_bridge.h"

namespace harbor {

// While one exists, its thread waits for no table. A read gets a block that was fetched beforehand,
// or else fails and is noted. So many lookups can be tried, have their blocks fetched together, and
// be tried again. RocksDB's own asynchronous reads are not safe after an error.
class CacheProbe {
 public:
  explicit CacheProbe(const FileBlocks& fetched) : fetched_(fetched) { current = this; }
  CacheProbe(const CacheProbe&) = delete;
  ~CacheProbe() { current = nullptr; }

  // Null if the read must fail.
  const Bytes* Read(FileRange range) {
    // RocksDB goes on without a filter that it cannot read, to blocks that it may not need.
    if (stopped_) return nullptr;
    if (const auto found = fetched_.find(range); found != fetched_.end()) return &found->second;
    stopped_ = true;
    if (range.size <= kLargeReadBytes) missed_ = std::move(range);
    return nullptr;
  }

  // RocksDB would overlook some failed reads of a table that it is opening, and keep it so.
  void NoteOpening() { stopped_ = true; }

  // The block that the lookup lacked, if it is a small one of an open table.
  std::optional<FileRange> TakeMissed() { return std::move(missed_); }

  static inline thread_local CacheProbe* current = nullptr;

 private:
  const FileBlocks& fetched_;
  bool stopped_ = false;
  std::optional<FileRange> missed_;
};

}  // namespace harbor
