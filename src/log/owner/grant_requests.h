#pragma once

#include "log/commit/collection.h"
#include "log/commit/log_entries.h"
#include "log/commit/ownership_proof.h"

namespace harbor {

// Numbers an owner's grants, and words its requests to landers, in either role.
class GrantRequests {
 public:
  GrantRequests(LogContext& context, Directory& directory, LogEntries& entries,
                OwnershipProof& proof)
      : context_(context), directory_(directory), entries_(entries), proof_(proof) {}

  // Whether the log's own extents have enough for it to go on in streams.
  bool MayGrant() const;
  // Whether they have an entry of its last line. A standby's takeover forgets a line that has none.
  bool HasStoredLastLine() const;
  GrantId next_id() const { return {context_.claim.epoch(), next_serial_}; }
  // Stores all that the log has, and then takes the grant out of the directory. Nothing more may
  // be shown under it from the call on.
  Task<> StoreAndDropGrant();
  // The second half. Edits that follow at once share its commit.
  Future<> DropGrant();

  // It opens the grant if that is `live` and the lander is proven, and otherwise closes it.
  Collect For(LogId stream, bool live, Duration remind);
  void NoteLander(LogId stream, Epoch epoch) { heard_[stream] = epoch; }
  Epoch LanderOf(LogId stream) const { return heard_.at(stream); }
  // Whether the one that the view has is up, and has answered.
  bool HasHeardLanderOf(LogId stream) const;
  // Proves ownership if there are new landers. Yields whether the grant may now open at any.
  Task<bool> ProveToNewLanders();

 private:
  LogContext& context_;
  Directory& directory_;
  LogEntries& entries_;
  OwnershipProof& proof_;
  std::map<LogId, Epoch> heard_;   // Each lander's epoch.
  std::map<LogId, Epoch> proven_;  // The same, as heard before the last proof of ownership.
  uint64_t requests_ = 0;
  uint64_t next_serial_ = context_.ids.start();  // A restored etcd may give an epoch twice.
};

}  // namespace harbor
