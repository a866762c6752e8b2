#pragma once

#include <atomic>
#include <map>

#include "log/state/transaction.h"

namespace harbor {

struct EffectCounts {
  std::atomic<uint64_t> changes = 0;
  std::atomic<uint64_t> notes = 0;
};

// May be dropped on any thread.
struct KeyWatch {
  Bytes key;
  Deadline deadline;  // Of the key, when the watch began.
  std::shared_ptr<const EffectCounts> counts;
  uint64_t changes_at_start = 0;
  uint64_t notes_at_start = 0;
  bool sees_notes = false;  // A client's watch does not, as in Redis.

  // For any thread. It knows only of the changes that its own table has seen.
  bool HasSeenChange() const { return counts->changes != changes_at_start; }
};

// Counts the changes to the keys that are being watched.
class WatchTable {
 public:
  std::shared_ptr<KeyWatch> Watch(BytesView key, Deadline deadline);
  // True also for a watch from another table.
  bool Changed(const KeyWatch& watch) const;
  void NoteEffects(BytesView effects);
  // Forgets keys that nobody watches any more, in amortized constant time.
  void Tidy();

 private:
  std::map<Bytes, std::weak_ptr<EffectCounts>, std::less<>> changes_;
  size_t calls_until_tidy_ = 0;
};

}  // namespace harbor
