#include "testkit/simulator/line_watch.h"

namespace harbor::simulate {

void LineWatch::SawHistory(const History& history) {
  recorded_.clear();
  for (const Term& term : history.terms) {
    recorded_[term.first] = term.id;
  }
}

LineWatch::Wrong LineWatch::SawTime(Position position, WallMs time_ms) {
  const auto known = times_.try_emplace(position, time_ms).first;
  const bool fits = known->second == time_ms &&
                    (known == times_.begin() || std::prev(known)->second <= time_ms) &&
                    (std::next(known) == times_.end() || std::next(known)->second >= time_ms);
  if (fits) return std::nullopt;
  return fmt::format("entry {} is of a fork of its grant's line", position);
}

LineWatch::Wrong LineWatch::SawTimes(const Chunk& chunk) {
  if (Wrong wrong = SawTime(chunk.first, chunk.first_time_ms)) return wrong;
  return SawTime(chunk.last, chunk.last_time_ms);
}

LineWatch::Wrong LineWatch::SawPiece(LogId stream, const Piece& piece) {
  pieces_.emplace(piece.chunk.first, std::pair(piece.chunk.last, stream));
  if (piece.begins) {
    const auto term = Unpack<Term>(*piece.begins);
    if (landed_.try_emplace(term.first, term.id).first->second != term.id) {
      return fmt::format("two terms of one line begin at {}", term.first);
    }
  }
  return SawTimes(piece.chunk);
}

LineWatch::Wrong LineWatch::SawStored(const Chunk& chunk) {
  for (auto term = landed_.lower_bound(chunk.first); term != landed_.upper_bound(chunk.last);
       ++term) {
    const auto recorded = recorded_.find(term->first);
    if (recorded == recorded_.end() || recorded->second != term->second) {
      return fmt::format("entry {} is stored without its term", term->first);
    }
  }
  while (!pieces_.empty() && pieces_.begin()->second.first <= chunk.last) {
    pieces_.erase(pieces_.begin());
  }
  return SawTimes(chunk);
}

Position LineWatch::Reach(Position stored, const Grant& grant) const {
  for (const auto& [first, piece] : pieces_) {
    if (first > stored + 1) break;
    if (grant.Names(piece.second)) stored = std::max(stored, piece.first);
  }
  return stored;
}

}  // namespace harbor::simulate
