#pragma once

#include "log/rocks/local_table.h"

namespace harbor {

// While one exists, its thread does not wait for tables. A read gets a block that is in memory, or
// else fails and is noted. So many lookups can be tried, have their blocks fetched together, and be
// tried again. RocksDB's own asynchronous reads are not safe after an error.
class CacheProbe {
 public:
  struct Miss {
    FileRange block;
    bool local = false;  // This node's disk has it, and has been asked for it.
  };

  // A read of `awaited`, a local block that an earlier try missed, does wait. So do all local reads
  // once blocks are `fetched`, which another try would fetch again.
  CacheProbe(const FileBlocks& fetched, const FileRange* awaited)
      : fetched_(fetched), awaited_(awaited) {
    current = this;
  }
  CacheProbe(const CacheProbe&) = delete;
  ~CacheProbe() { current = nullptr; }

  // False if the read must fail.
  bool Read(const LocalTable& table, uint64_t offset, std::span<char> out) {
    // RocksDB goes on without a filter that it cannot read, to blocks that it may not need.
    if (stopped_) return false;
    FileRange range{table.name(), offset, out.size()};
    if (const auto found = fetched_.find(range); found != fetched_.end()) {
      found->second.copy(out.data(), out.size());
      return true;
    }
    const bool may_wait = awaited_ ? *awaited_ == range : !fetched_.empty();
    if (table.Read(offset, out, may_wait)) return true;
    stopped_ = true;
    const bool local = table.Has(offset, out.size());
    if (local || range.size <= kLargeReadBytes) miss_ = {std::move(range), local};
    return false;
  }

  // RocksDB would overlook some failed reads of a table that it is opening, and keep it so.
  void NoteOpening() { stopped_ = true; }

  // What the lookup lacked, unless that is a large remote block or a table that is not open.
  std::optional<Miss> TakeMiss() { return std::move(miss_); }

  static inline thread_local CacheProbe* current = nullptr;

 private:
  const FileBlocks& fetched_;
  const FileRange* awaited_;
  bool stopped_ = false;
  std::optional<Miss> miss_;
};

}  // namespace harbor
