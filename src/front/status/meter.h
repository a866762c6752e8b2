#pragma once

#include <deque>

#include "node/messages/status_messages.h"

namespace harbor {

// What a node's logs have done since it started. Unlike a log's own counts, these go on across
// handoffs.
struct Totals {
  uint64_t entries = 0;
  uint64_t bytes_received = 0;
  std::map<std::string, uint64_t> bytes_sent;  // By peer.
};

// The latest stretch of time in which a node's logs had blocks to rebuild.
struct RebuildSpell {
  uint64_t bytes = 0;  // The most that was waiting.
  WallMs began_ms = 0;
  WallMs last_seen_ms = 0;
  HARBOR_FIELDS(bytes, began_ms, last_seen_ms);
};

// For each second, over the recent past.
struct Rates {
  double entries = 0;
  double bytes_received = 0;
  std::map<std::string, double> bytes_sent;
  double bytes_rebuilt = 0;
  HARBOR_FIELDS(entries, bytes_received, bytes_sent, bytes_rebuilt);
};

// Turns a node's statuses into totals and rates. Each node measures its own, so that one round of
// questions is enough for a report.
class Meter {
 public:
  static constexpr Duration kRateWindow = 5s;
  // Repair is paced in bursts, which can be 10 s apart.
  static constexpr Duration kRepairWindow = 30s;
  // Long enough to span the rise and fall of trims and compactions.
  static constexpr Duration kDiskWindow = 5min;
  static constexpr Duration kLeastDiskWindow = 30s;

  void Record(const NodeStatus& status, Instant now, WallMs wall_now);

  const Totals& totals() const { return totals_; }
  const RebuildSpell& rebuild() const { return rebuild_; }
  // Nothing before the second sample.
  std::optional<Rates> rates() const;
  // How fast free space shrinks, in bytes a second. Nothing until it has been watched for a while.
  std::optional<double> fill_rate() const;

 private:
  struct Sample {
    Instant time;
    Totals totals;
    uint64_t bytes_rebuilt = 0;
    uint64_t free_bytes = 0;
  };

  // The oldest sample within `window` of the last, and never the last itself.
  const Sample& StartOf(Duration window) const;
  void Count(const LogStatus& log);
  void NoteRebuild(const NodeStatus& status, WallMs wall_now);

  Totals totals_;
  RebuildSpell rebuild_;
  bool rebuilding_ = false;
  std::map<LogId, LogStatus> previous_;
  std::deque<Sample> samples_;
};

}  // namespace harbor
