#pragma once

#include <map>
#include <set>

#include "log/commit/collection.h"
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
  // In the log's own stripes, or in a seed.
  void SawStored(LogId log, Position last);
  // A record of a directory of this epoch left the log with this grant, or with none.
  void SawGrant(LogId log, Epoch epoch, const Grant& grant);
  void SawPiece(const CopyId& extent, Position record, const Piece& piece);
  void SawTrim(LogId stream, Position through);
  // An operator has given up data, so promises are void from now on.
  void Excuse() { excused_ = true; }

  const Grant& GrantOf(LogId log) { return logs_[log].grant; }
  Position StoredThrough(LogId log) { return logs_[log].stored; }

 private:
  struct OfLog {
    Position promised = 0;
    Position stored = 0;
    Epoch epoch{};  // Of the latest directory.
    Grant grant;    // In that one.
    std::set<std::pair<GrantId, LogId>> ever_named;
  };
  using Batch = std::tuple<LogId, GrantId, Position>;  // With its last position.
  struct Record {
    CopyId extent;  // A stripe that was given up is written again in a later one.
    std::set<Batch> batches;
  };

  Verdict& verdict_;
  const std::string site_;
  bool excused_ = false;
  std::map<LogId, OfLog> logs_;
  std::map<LogId, std::map<Position, Record>> streams_;
};

}  // namespace harbor::simulate
