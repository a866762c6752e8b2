#pragma once

#include <map>

#include "log/state/transaction.h"

namespace harbor {

struct EffectCounts {
  uint64_t changes = 0;
  uint64_t notes = 0;
};

// May be dropped on any thread.
struct KeyWatch {
  Bytes key;
  Deadline deadline;  // Of the key, when the watch began.
  std::shared_ptr<const EffectCounts> counts;
  EffectCounts at_start;
  bool sees_notes = false;  // A client's watch does not, as in Redis.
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
