#pragma once

#include <map>
#include <set>

#include "log/format/chunk.h"
#include "log/state/engine.h"

namespace harbor {

// The keys that entries on too few disks have changed. Below full width such an entry may have been
// confirmed, so its keys' old values must not be shown, and it may yet be lost, so nor the new.
// One that changes no key counts too, since another entry may yet take its position.
class UnsureKeys {
 public:
  void Add(const Run& run);
  // These come next in a log that ends at `end`. An entry would be lost with any before it.
  void NoteFollowing(Applied end, std::span<const Unpacked> entries);
  // A lander's answer: its few and small batches that are unsure, or nothing if it has no such
  // stripe. Answers may come out of order.
  void NoteAnswer(LogId stream, Epoch lander, const std::optional<std::vector<Chunk>>& unsure);
  // The log's own extents have all entries through here at full width.
  void NoteStored(Position position);

  bool has_keys() const { return rows_ && !rows_->empty(); }
  // Since when there have been any such entries.
  std::optional<Instant> since() const { return rows_ ? std::optional(since_) : std::nullopt; }
  // How far a log that ends at `last` may be shipped, since a peer would show them.
  Position SureThrough(Position last) const { return rows_ ? std::min(last, first_ - 1) : last; }
  // Throws kUnavailable if there are any.
  void RequireNone() const;
  // The same if only their time tells a read at this position that a key has expired.
  void RequireTimeReached(WallMs expiry_ms, Position at) const;
  // Makes the reads that could meet one of them throw kUnavailable.
  std::shared_ptr<const Snapshot> Guard(std::shared_ptr<const Snapshot> snapshot) const;

 private:
  using RowKeys = std::set<Bytes, std::less<>>;
  class Guarded;

  struct OfStream {
    std::optional<RowKeys> rows;
    Epoch unsure_at{};  // The latest lander that named any.
    Epoch sure_at{};    // The latest that had none. It will have none later either.
  };

  void Note(const Run& run, std::optional<RowKeys>& rows);
  static void AddKeys(const Run& run, RowKeys& rows);
  void Publish();

  // Each of these is unset while no entry is unsure.
  std::optional<RowKeys> own_rows_;
  std::map<LogId, OfStream> streams_;
  std::shared_ptr<const RowKeys> rows_;  // All of them. Other threads read it.
  RowKeys following_rows_;
  WallMs sure_time_ms_ = 0;  // Of an entry before `first_`.
  Position first_ = UINT64_MAX;
  Position last_ = 0;
  Instant since_;
};

}  // namespace harbor
