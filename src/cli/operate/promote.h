#pragma once

#include "cli/operate/fence_guard.h"
#include "cli/operate/going_back.h"
#include "node/fencing/unattended.h"

namespace harbor {

struct PromoteOptions {
  bool dry_run = false;
  Export* consistent = nullptr;          // If set, first go back to one moment across all logs.
  bool force = false;                    // Even beside a healthy primary, or if it was not awaited.
  bool unfenced = false;                 // Even if the witness gives no grant.
  std::optional<Unattended> unattended;  // With none of the above. Nothing is reported then.
};

struct Promotion {
  struct Log {
    Applied end;          // What it held of the old primary's log.
    Position kept = 0;    // Less than that only in a consistent promotion.
    std::string problem;  // Why its state does not open, or empty.
    bool known = true;    // False if no node could take it over.
  };

  bool was_primary = false;
  // Of a dry run: the healthy primary for whose sake it would be refused. May be empty.
  std::string live_primary;
  std::string may_lack;  // Of a dry run: why it may lack confirmed writes, or empty.
  FenceOutlook fence;
  Reign reign;
  WallMs complete_ms = 0;  // Every log holds all entries before this time.
  WallMs cut_ms = 0;       // Of a consistent one: the same, in the source's steady time.
  std::vector<Log> logs;
  Filter filter;  // The keys that it was sent.
  uint64_t exported = 0;
  std::string former_source;  // Now a peer, so that the log is kept for its return. May be empty.
};

// Makes a standby the primary, without the old one, and returns once every log has the role,
// except those that no node can take over: they take it when they open.
// Throws kRefused while a healthy primary answers for every log, or if a witness cannot fence it.
// Safe to run again after a crash at any step, and beside any other command.
Task<Promotion> Promote(Site& site, PromoteOptions options);
// The same, for a site that has just been refreshed.
Task<Promotion> Promote(RoleChange& change, PromoteOptions options);

// Throws kRefused unless every log is a whole copy, of one history, that can take writes.
void CheckPromotable(std::span<const LogDescription> logs);

}  // namespace harbor
