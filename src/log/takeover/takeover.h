#pragma once

#include "log/commit/log_writer.h"
#include "log/takeover/inheritance.h"
#include "storage/stream/completion.h"

namespace harbor {

struct TakenOver {
  std::unique_ptr<Directory> directory;
  std::unique_ptr<LogWriter> writer;
  std::vector<Unpacked> landed;   // Entries after the writer's, from landing streams.
  std::vector<Holder> inherited;  // Copies of which the new directory names few or none.
  // If a log withholds its last stripe: the processes that were asked. Another may have it too.
  std::set<Incarnation> asked;
  // Below full width, a landing stream's last records, which the writer does not cover. A log has
  // its last entries in `landed`.
  std::vector<Chunk> last_records;
  std::shared_ptr<const TornExtent> unsure;  // Set if those records may be on too few disks.
};

// Makes a claimed log this epoch's: fences the directory and the log, finds where they end, writes
// the uncertain tail again at full width, and records the end by moving the pointer. Below full
// width it records the end in etcd instead, and clears `context.writable`. Creates a log that was
// never written. Waits, with `context.has_lost` set, rather than end the log before an entry that
// is known to be committed. Throws kFenced, and kUnavailable if nodes go away meanwhile.
Task<TakenOver> TakeOver(LogContext& context, AskPeers ask_peers = {});

// Of a takeover that has moved the pointer, but has committed nothing yet: the pointer with the
// ends of its extents, for when it goes no further. Otherwise empty.
std::optional<Pointer> EndsOfUnfinishedTakeover(const LogContext& context);

// Those of the nodes that are up.
std::set<Incarnation> LiveProcesses(const View& view);

// The term that a primary starts after `last`.
Term NewTerm(const Settings& settings, const History& history, Position last);

// Whether the cluster's settings would make a primary of a log that was never filled, and that the
// promotion could not check. It would answer nil for all of its keys, so it must not bind them.
bool IsPromotedUnfilled(const LogContext& context, const DirectoryState& state, Position last);

}  // namespace harbor
