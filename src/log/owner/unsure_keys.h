#pragma once

#include <set>

#include "log/owner/chunk.h"
#include "log/state/engine.h"

namespace harbor {

// The keys that entries on too few disks have changed. Below full width such an entry may have been
// confirmed, so its keys' old values must not be shown, and it may yet be lost, so nor the new.
class UnsureKeys {
 public:
  void Add(const Run& run);
  // For a landing stream's few and small batches.
  void Add(const std::vector<Chunk>& chunks);
  // The log's own extents have all entries through here at full width.
  void NoteStored(Position position);

  // Throws kUnavailable if there are any.
  void RequireNone() const;
  // Makes the reads that could meet one of them throw kUnavailable.
  std::shared_ptr<const Snapshot> Guard(std::shared_ptr<const Snapshot> snapshot) const;

 private:
  using RowKeys = std::set<Bytes, std::less<>>;
  class Guarded;

  std::shared_ptr<const RowKeys> rows_;  // Null if there are none. Other threads read it.
  Position last_ = 0;
};

}  // namespace harbor
