#pragma once

// What a block store keeps in memory about its copies.

#include <map>

#include "core/erasure/stripe.h"
#include "core/runtime/signal.h"
#include "storage/blocks/messages.h"

namespace harbor {

struct KnownCopy {
  uint64_t accepted = 0;  // Never shrinks: a fence reports it, and a short one ends a log.
  uint64_t stored = 0;    // Synced, and not known to be lost.
  // Counts of appends: those accepted, those that the next may follow into the journal, those done.
  uint32_t turns = 0;
  uint32_t ordered = 0;
  uint32_t finished = 0;
  bool appendable : 1 = false;  // Made in this incarnation, and nothing has gone wrong since.
  bool exists : 1 = false;
  bool journaled : 1 = false;
  bool name_synced : 1 = false;
  bool deleting : 1 = false;
};

struct KnownLog {
  Epoch fence{};
  bool failing = false;     // Its last commit here could not be written.
  NoteCommitted committed;  // The latest.
  // All of its log and directory copies, since fences rest on those, and its tables until they
  // rest.
  std::map<CopyId, KnownCopy> copies;
  Mutex removing;   // A listing holds it too, so that it counts exactly.
  Signal progress;  // An append has moved on.
};

using KnownLogs = std::map<LogId, KnownLog>;

inline KnownCopy* FindCopy(KnownLogs& logs, const CopyId& id) {
  auto& copies = logs[id.log].copies;
  const auto found = copies.find(id);
  return found == copies.end() ? nullptr : &found->second;
}

}  // namespace harbor
