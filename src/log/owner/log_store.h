#pragma once

#include "log/commit/ownership_proof.h"
#include "log/owner/directory_catalog.h"
#include "log/takeover/takeover.h"
#include "storage/repair/repairer.h"

namespace harbor {

// What a log and a landing stream share once taken over: the directory, the open extent, and the
// upkeep of both.
class LogStore {
 public:
  LogId id() const { return context.claim.log(); }
  const DirectoryState& state() const { return directory->state(); }
  // Where its own extents end.
  Applied stored_end() const { return StoredEnd(*directory, writer.get()); }

  // Yields the pointer that tells the next takeover where everything ends, which spares it from
  // hearing all holders. No commit may finish after this call. Empty if there is nothing to tell.
  std::optional<Pointer> Freeze();

  LogContext& context;
  const std::unique_ptr<Directory> directory;
  const std::unique_ptr<LogWriter> writer;  // Null if the log is read-only.
  DirectoryCatalog catalog;
  const std::unique_ptr<LogRepair> repair;
  OwnershipProof proof;

 protected:
  // `last_change` gives the end of the last commit with more than heartbeats in it.
  LogStore(LogContext& own_context, TakenOver& taken, Repairer& repairer,
           std::function<Position()> last_change);
  ~LogStore();

  // Adds what spares an heir from asking the log's landing streams.
  std::function<void(Pointer::Ends&)> add_landed;

 private:
  Pointer PointerWithEnds(uint64_t directory_length) const;
  Task<> RestBelowFullWidth();
  Task<> KeepMark(std::function<Position()> last_change);
  Task<> CloseOnceWritable();
  Task<> CloseOnceANodeStarts(std::set<Incarnation> asked);

  Scope upkeep_;
};

}  // namespace harbor
