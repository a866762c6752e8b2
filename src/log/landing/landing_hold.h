#pragma once

// What a lander keeps in memory: the batches that their logs have yet to store, and which grants
// are open. No I/O.

#include <deque>
#include <map>

#include "log/commit/collection.h"

namespace harbor {

class LandingHold {
 public:
  explicit LandingHold(Epoch context) : context_(context) {}

  bool IsOpen(LogId log, GrantId grant, TermId term) const;
  // Notes a piece that is committed in `record`. One of a finished grant is dropped.
  void Add(Piece piece, Position record);
  // Opens, closes and frees as the owner asks. Throws kFenced if a later owner has been heard.
  void Obey(const Collect& request, Instant now);
  // For an owner that tells with each batch what it has stored, and so needs no reminder.
  void Free(LogId log, GrantId grant, Position stored, Instant now);
  Collected Answer(const Collect& request) const;

  // Closes for good a log's present grant, or all that name a stream, and has the owners told.
  void Void(LogId lost);

  // Has the log's owner reminded, though nothing is held for it.
  void WantOwner(LogId log) { logs_[log].wants_owner = true; }
  // The logs whose owners should be reminded now. Each is due again after its interval, which
  // doubles until its owner asks.
  std::vector<LogId> TakeDue(Instant now);
  bool idle() const;

  size_t bytes() const { return bytes_; }
  // How many logs have pieces here.
  size_t logs() const { return logs_with_pieces_; }
  size_t RawBytesOf(LogId log) const;
  std::optional<Position> OldestRecord() const;
  bool Has(const Piece& piece) const;
  // What is held of each stretch of records, given the last of each in order.
  std::vector<size_t> ChunkBytesIn(const std::vector<Position>& lasts) const;
  // Yields one record's worth of the pieces in records through `through`, and counts them as being
  // in `record`. Until that is committed, OldestRecord must not be acted on.
  std::vector<Piece> MoveSome(Position through, Position record);

 private:
  struct Held {
    Piece piece;
    Position record = 0;
  };
  struct OfLog {
    std::pair<Epoch, uint64_t> obeyed;
    GrantId grant;
    std::vector<LogId> streams;  // As Collect has them.
    std::optional<TermId> open_for;
    bool voiding = false;  // Until the owner's next request says which grant is the present one.
    std::optional<GrantId> voided;
    std::deque<Held> pieces;
    size_t raw_bytes = 0;
    Position told_stored = 0;  // By its last batch.
    bool wants_owner = false;
    Duration remind_interval = 100ms;
    Instant remind_at{};
  };

  void FreeThrough(OfLog& log, GrantId grant, Position stored);

  const Epoch context_;
  std::map<LogId, OfLog> logs_;
  size_t bytes_ = 0;
  size_t logs_with_pieces_ = 0;
};

}  // namespace harbor
