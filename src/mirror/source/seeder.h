#pragma once

#include "log/owner/open_log.h"
#include "mirror/source/ship_decision.h"

namespace harbor {

// Throws kUnavailable unless the log was a whole copy at this position. An empty one is, until its
// seed begins.
void CheckWhole(const OpenLog& open_log, Position position);

SeedFit FitOfSeed(const OpenLog& open_log, const SinkState& sink);

// Reads a log's rows piece by piece for a sink that starts after the first entry. Each piece is
// from a fresh snapshot, so nothing is pinned, and either side can resume after a handoff.
class Seeder {
 public:
  // Starts a seed for an empty sink, or goes on with the one that it is in, if that fits.
  // Throws kRefused. This and NextPiece throw kUnavailable unless the log is whole.
  static Task<Seeder> For(OpenLog& open_log, Route route, SinkState sink, Filter filter);

  bool finished() const { return finished_; }
  Task<SeedRows> NextPiece(size_t byte_limit);

 private:
  Seeder(OpenLog& open_log, SeedRows next)
      : open_log_(&open_log), next_(std::move(next)), scan_from_(next_.from_row) {}

  OpenLog* open_log_;
  SeedRows next_;
  Bytes scan_from_;  // Past the rows that the filter has dropped, of which the sink is not told.
  bool finished_ = false;
};

}  // namespace harbor
