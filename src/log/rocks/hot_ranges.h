#pragma once

#include <deque>

#include "log/rocks/local_table.h"

namespace harbor {

// Copies the ranges of tables that clients read often to this node's disk, so that those reads need
// no holder, and drops the copies that fall out of use. For the loop. See journal/hot-ranges.md.
class HotRanges {
 public:
  static constexpr Duration kPeriod = 1min;

  // A node copies one range at a time, which is what `turn` is for. Reads count for a `period`.
  HotRanges(std::shared_ptr<FileBridge> bridge, std::shared_ptr<LocalTables> tables, Mutex& turn,
            Duration period = kPeriod);

  // A client's read has gone to a holder.
  void NoteRead(const FileRange& read);

 private:
  Task<> CopyWanted();
  Task<> DropUnused(Duration period);

  const std::shared_ptr<FileBridge> bridge_;
  const std::shared_ptr<LocalTables> tables_;
  Mutex& turn_;
  std::map<FileRange, size_t> reads_;  // In this period.
  std::deque<FileRange> wanted_;
  Signal wanted_more_;
  bool may_have_copies_ = false;
  Scope scope_;
};

}  // namespace harbor
