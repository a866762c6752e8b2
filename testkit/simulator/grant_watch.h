#pragma once

#include <map>
#include <set>

#include "log/commit/collection.h"
#include "testkit/simulator/line_watch.h"
#include "testkit/simulator/verdict.h"

namespace harbor::simulate {

// Requires that one site keeps each promised entry where a takeover would look for it: in the log's
// own stripes, or in a stream that the log's directory names. It is told only of stripes that a
// quorum has synced.
class GrantWatch {
 public:
  GrantWatch(Verdict& verdict, std::string site) : verdict_(verdict), site_(std::move(site)) {}

  // By an acknowledgement or a watermark.
  void SawPromise(LogId log, Position position);
  // A test has let the log go back.
  void PromiseAtMost(LogId log, Position position);
  // In a seed.
  void SawStored(LogId log, Position last);
  // In the log's own stripes.
  void SawStored(LogId log, const Chunk& chunk);
  // A record in that directory left its log with this grant, or with none.
  void SawGrant(const CopyId& directory, const Grant& grant, const History& history);
  void SawPiece(const CopyId& extent, Position record, const Piece& piece);
  void SawTrim(LogId stream, Position through);
  // An operator has given up data, so promises are void from now on.
  void Excuse() { excused_ = true; }
  // So are they once the site has been founded anew.
  void SawCluster(ClusterId id) { excused_ |= std::exchange(cluster_, id).value_or(id) != id; }

  const Grant& GrantOf(LogId log) { return logs_[log].grant; }
  Position StoredThrough(LogId log) { return logs_[log].stored; }

 private:
  struct OfLog {
    Position promised = 0;
    Position stored = 0;
    CopyId directory;  // The latest. A slow holder may complete a stripe of an earlier one.
    Grant grant;       // In that one.
    std::set<std::pair<GrantId, LogId>> ever_named;
    LineWatch line;          // Under that grant, if it is a standby's.
    bool has_moved = false;  // To other streams.
  };
  using Batch = std::tuple<LogId, GrantId, Position>;  // With its last position.
  struct Record {
    CopyId extent;  // A stripe that was given up is written again in a later one.
    std::set<Batch> batches;
  };

  void Require(LogId log, const LineWatch::Wrong& wrong);
  void RequireInReach(LogId log);

  Verdict& verdict_;
  const std::string site_;
  bool excused_ = false;
  std::optional<ClusterId> cluster_;
  std::map<LogId, OfLog> logs_;
  std::map<LogId, std::map<Position, Record>> streams_;
};

}  // namespace harbor::simulate
