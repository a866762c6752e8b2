#pragma once

#include <map>

#include "core/runtime/future.h"
#include "log/format/chunk.h"
#include "log/format/history.h"
#include "log/state/engine.h"

namespace harbor {

// From a log's owner to its likely heir: committed entries that are in no table yet. Needs
// FormatLevel::kContinuity.
struct WarmEntries {
  static constexpr std::string_view kMethod = "node.warm_entries";
  using Reply = Position;  // The next that the heir wants, or 0 if it has no room.

  LogId log{};
  Epoch epoch{};
  Position flushed = 0;       // The tail begins after this.
  std::vector<Chunk> chunks;  // In order, with no gap.
  TermId last_term{};         // Of their last entry.
  HARBOR_FIELDS(log, epoch, flushed, chunks, last_term);
};

// The tails of the logs that this node is likely to inherit, applied in memory so that a takeover
// need not replay them. They are only a cache: a takeover finds the log's end without them.
//
// Invariant: a tail is used only if it begins where the heir's tables end, and the heir's log has
// its last entry in the same term. Two logs with one term at a position agree up to there, so it
// holds just what a replay would apply. testkit/model/warm_heirs.pml checks it.
class WarmTails {
 public:
  // A tail that gets no entries for this long is dropped. Even an idle log stores some sooner.
  static constexpr Duration kLapse = 30s;

  explicit WarmTails(EngineFactory& engines) : engines_(engines) {}

  Task<Position> Add(WarmEntries entries);

  // The position that follows the log's tail, or 0 if there is none. It may yet not fit.
  Position NextAfter(LogId log) const;

  // What a takeover has found.
  struct Found {
    LogId log{};
    Epoch epoch{};
    Position flushed = 0;
    Position last = 0;
    const History& history;
  };
  // Null unless it has a tail that fits. It keeps none of that log afterwards.
  Task<std::unique_ptr<WarmBuffer>> Take(Found found);

 private:
  struct Tail {
    Epoch epoch{};
    Position flushed = 0;
    Position last = 0;
    TermId last_term{};
    Instant fed_at{};
    std::unique_ptr<WarmBuffer> buffer;
  };

  Task<> DropLapsed();

  EngineFactory& engines_;
  std::map<LogId, Tail> tails_;  // Without the one that is being added to.
  Mutex adding_;
  Scope scope_;
};

}  // namespace harbor
