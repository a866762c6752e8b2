#pragma once

#include <map>

#include "log/commit/collection.h"
#include "log/format/history.h"

namespace harbor::simulate {

// Watches what is synced under one grant of a standby's log. Each method yields what is wrong, or
// nothing.
class LineWatch {
 public:
  using Wrong = std::optional<std::string>;

  // In the log's latest directory.
  void SawHistory(const History& history);
  Wrong SawPiece(LogId stream, const Piece& piece);
  // In the log's own stripes.
  Wrong SawStored(const Chunk& chunk);
  // How far a takeover would find the log, if its own stripes end at `stored`.
  Position Reach(Position stored, const Grant& grant) const;

 private:
  // An heir that forks writes later times at earlier positions, or another time at the same one.
  Wrong SawTime(Position position, WallMs time_ms);
  Wrong SawTimes(const Chunk& chunk);

  std::map<Position, WallMs> times_;
  std::map<Position, TermId> recorded_;  // The terms, by their first positions.
  std::map<Position, TermId> landed_;
  std::multimap<Position, std::pair<Position, LogId>> pieces_;  // By their first positions.
};

}  // namespace harbor::simulate
