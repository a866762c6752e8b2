#pragma once

#include "log/owner/executor.h"
#include "log/owner/landed_entries.h"
#include "log/owner/log_store.h"
#include "log/owner/served_log.h"
#include "log/owner/sweeper.h"
#include "log/owner/trimmer.h"

namespace harbor {

// A log that has been taken over, with all of its parts. Callers that may outlive it go through
// Start(scope, ...), or through `served`.
class OpenLog : public LogStore {
 public:
  OpenLog(LogContext& own_context, TakenOver taken, EngineFactory& engines, Repairer& repairer);
  ~OpenLog();

  bool whole() const { return IsWhole(state(), entries.last()); }
  // The era of its last entry, or a later one in which it is the primary.
  uint64_t era() const;

  void SetWatermark(const std::string& peer, std::optional<Position> position);
  // The last committed position, linearizably.
  Task<Position> ConfirmLast();
  // Flushes, trims all that no peer needs, and waits until the space is free.
  Task<> Checkpoint();
  // Drops the entries after `last` and closes; the next takeover finishes the work. Position 0
  // empties the log. Only a deposed cluster may do this. Throws kRefused.
  Task<> Rewind(Position last, uint64_t settings_version);
  // Finishes the commit in flight and starts no other.
  Task<> Quiesce();

  LogEntries entries;
  Mutex turn;  // Held by whoever is adding to the log, or changing who may.
  Watermarks watermarks;
  std::map<std::string, Filter> peer_filters;  // Of each peer's copy, as it last told them.
  Applier applier;
  LandedEntries landed;
  Executor executor;
  Sweeper sweeper{context, *directory, entries, applier, executor};
  Trimmer trimmer;

  // Outlives the open log, and then fails every call.
  std::shared_ptr<ServedLog> served() const;
  Scope scope;

 private:
  class Served;

  Task<> BindSettings();

  std::shared_ptr<Served> served_;
  Mutex::Guard quiesced_;
};

}  // namespace harbor
