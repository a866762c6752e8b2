#pragma once

// Pins an open log's earlier states, and reads its entries whether or not they are trimmed.

#include "log/owner/open_log.h"

namespace harbor {

// Yields the pin of that name, which is an earlier one if the name was taken. Throws kNotFound if
// the log cannot give that state.
Task<Pin> MakePin(OpenLog& open_log, Pinning pinning);
Task<> ReleasePin(OpenLog& open_log, Unpinning unpinning);

// Throws kNotFound unless the log has reached this entry, and has not dropped it. Throws
// kUnavailable if it is on too few disks to be shown.
void RequirePoint(const OpenLog& open_log, LogPoint point);

// Reads a log's entries in order, a few MiB at a time. It holds nothing against trims.
class KeptEntries {
 public:
  KeptEntries(OpenLog& open_log, Position from, LogPoint through)
      : open_log_(open_log), next_(from), through_(through) {}

  // Empty at the end. Throws kNotFound if the next entry is not kept, or as RequirePoint.
  Task<std::vector<RunPtr>> Next();
  // Whether it has fetched entries that it has not yet yielded.
  bool has_fetched() const { return !fetched_.empty(); }

 private:
  Task<> FetchTrimmed();

  OpenLog& open_log_;
  Position next_;
  const LogPoint through_;
  std::deque<Chunk> fetched_;  // The rest of one extent.
};

}  // namespace harbor
