#pragma once

#include "log/commit/log_entries.h"

namespace harbor {

// Reads a log in order, for shipping. Entries that have left memory are read ahead, and keep their
// stored frames, since a shipper that has fallen behind must be quicker than the log's writers.
class BacklogReader {
 public:
  BacklogReader(const LogContext& context, LogEntries& entries)
      : context_(context), entries_(entries) {}

  // As LogEntries's. `from` is at most the log's last position.
  Task<std::vector<RunPtr>> Read(Position from, size_t byte_limit);
  Frames FramesOf(const RunPtr& run) const;
  // No later read begins before `next`.
  void Advance(Position next);

 private:
  struct Framed {
    RunPtr run;
    Frames frames;
  };
  using Lot = std::deque<Framed>;

  bool IsBacklog(Position position) const;
  void DropBefore(Position next);
  Task<Lot> Load(Position from, size_t least_bytes);

  const LogContext& context_;
  LogEntries& entries_;
  Lot lot_;
  std::optional<Gather<Lot>> next_lot_;
};

}  // namespace harbor
