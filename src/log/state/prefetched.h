#pragma once

#include <limits>
#include <map>
#include <set>

#include "log/state/fetched_table.h"
#include "log/state/transaction.h"

namespace harbor {

// Rows that were read ahead of need, each from some snapshot at or after position(). Beneath all
// the changes since that position, they read as the newest snapshot would.
class Prefetched {
 public:
  enum class Reach : uint8_t { kCached, kAll };

  // Adds what commands will read of the hinted keys, and yields for each hint whether any of that
  // is still lacking. Never throws. Not for the loop.
  std::vector<bool> Fetch(const Snapshot& snapshot, std::span<const ReadHint> hints,
                          bool may_have_hashes, Reach reach);
  // The same, as far as GetOnLoop goes. Yields whether nothing is lacking.
  Task<bool> FetchOnLoop(const Snapshot& snapshot, std::span<const ReadHint> hints,
                         bool may_have_hashes);
  void Merge(Prefetched other);

  Position position() const { return position_; }
  size_t bytes() const { return bytes_; }

  // Nothing, unless the row was fetched or is known not to exist.
  std::optional<RowLayer::Value> Find(BytesView row_key) const;
  // As Snapshot's. False, with nothing visited, unless all rows of the range were fetched.
  bool Scan(BytesView from, BytesView to, const RowVisitor& visit) const;

 private:
  class Rounds;

  std::vector<bool> FetchOrThrow(const Snapshot& snapshot, std::span<const ReadHint> hints,
                                 bool may_have_hashes, Reach reach);
  std::optional<Bytes> NextLacking(const ReadHint& hint, bool may_have_hashes);
  bool WantsAllFields(const ReadHint& hint) const;
  void FetchNamedFields(const Snapshot& snapshot, std::span<const ReadHint> hints);
  void FetchAllFields(const Snapshot& snapshot, BytesView key);
  const Rows* HashOf(BytesView row_key) const;

  FetchedTable rows_;
  // By the prefix of their row keys, all the fields of some hashes, in order.
  std::unordered_map<Bytes, Rows, BytesHash, std::equal_to<>> hashes_;
  std::set<Bytes, std::less<>> warmed_;  // The other collections whose first rows are cached.
  Position position_ = std::numeric_limits<Position>::max();
  WallMs time_ms_ = 0;  // Of the newest snapshot.
  size_t bytes_ = 0;
};

}  // namespace harbor
