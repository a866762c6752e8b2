#pragma once

#include "partition/directory_catalog.h"
#include "partition/ownership_proof.h"
#include "partition/takeover.h"
#include "repair/repairer.h"

namespace harbor {

// What a log and a landing stream share once taken over: the directory, the open extent, and the
// upkeep of both.
class LogStore {
 public:
  LogId id() const { return tenure.claim.log(); }
  const DirectoryState& state() const { return directory->state(); }

  Tenure& tenure;
  const std::unique_ptr<Directory> directory;
  const std::unique_ptr<LogWriter> writer;
  DirectoryCatalog catalog;
  const std::unique_ptr<LogRepair> repair;
  OwnershipProof proof;

 protected:
  // `last_change` gives the end of the last commit with more than heartbeats in it.
  LogStore(Tenure& own_tenure, TakenOver& taken, Repairer& repairer,
           std::function<Position()> last_change);
  ~LogStore();

 private:
  Task<> KeepMark(std::function<Position()> last_change);
  Task<> CloseOnceWritable();

  Scope upkeep_;
};

}  // namespace harbor
