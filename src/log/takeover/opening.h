#pragma once

// The last step of a takeover, once the log's end is known: recording it, in one of two ways.

#include "log/commit/log_writer.h"
#include "log/takeover/search.h"
#include "storage/stream/completion.h"

namespace harbor {

struct TakenOver {
  std::unique_ptr<Directory> directory;
  std::unique_ptr<LogWriter> writer;  // Null if the log is read-only.
  std::vector<Unpacked> landed;       // Entries after the writer's, from landing streams.
  std::vector<Holder> inherited;      // Copies of which the new directory names few or none.
  // If a log withholds its last stripe: the processes that were asked. Another may have it too.
  std::set<Incarnation> asked;
  // Below full width, a landing stream's last records, which the writer does not cover. A log has
  // its last entries in `landed`.
  std::vector<Chunk> last_records;
  std::shared_ptr<const TornExtent> unsure;  // Set if those records may be on too few disks.
};

// Writes the uncertain tail again at full width, in `first` if that is still sound, and moves the
// pointer to a new directory. Finishes going back, if the log was to. The log is then writable.
Task<TakenOver> OpenForWrites(LogContext& context, Inheritance found,
                              std::unique_ptr<ExtentWriter> first);

// Records the end in etcd. The log is then read-only. `asked` are the processes that were up when
// the search began, which must have been one for reads.
Task<TakenOver> OpenForReads(LogContext& context, Inheritance found, std::set<Incarnation> asked);

Task<std::unique_ptr<ExtentWriter>> OpenEmptyExtent(LogContext& context);

inline Task<std::vector<Unpacked>> UnpackLanded(std::vector<Chunk> landed) {
  const bool any = !landed.empty();
  return BlockingIf(any,
                    [all = std::move(landed)]() mutable { return UnpackChunks(std::move(all)); });
}

}  // namespace harbor
