#pragma once

// Makes and drops branches. cluster/members/records/branch.h has the invariants. Each call may be
// cut short at any step: dropping then goes on where it stopped, and making starts again.

#include "cli/operate/past_moment.h"

namespace harbor {

struct BranchOrder {
  std::string name;
  PastMoment moment;
  uint16_t port_offset = 0;  // With 0 it gets no ports.
  std::function<void(uint64_t entries_left)> progress;
  Added<uint64_t> source_stamp;  // As in Branch.
};

// Throws kNoSpace if the site, as last refreshed, has too little.
void RequireRoomForBranch(const Site& site);
// Makes a branch whose logs stand at the moment. They take no writes and no key expires, so
// requests such as ListRows to `branch.LogFor(log)` read exactly that moment. Replaces a branch of
// the same name unless that is open. Throws kNotFound if a log no longer has its point. After any
// error it drops what it has made, if it can.
Task<Branch> MakeBranch(Site& site, BranchOrder order);
// Lets clients use a branch that MakeBranch has yielded.
Task<> OpenBranch(Site& site, Branch branch);
// Returns once no node answers a client of it. Nodes free its space a few seconds later.
Task<> DropBranch(Site& site, Branch branch);

// The logs of a branch, by parent, as their owners see them. One with no owner that answers has
// only a `problem`.
Task<std::vector<LogStatus>> LogsOfBranch(Site& site, Branch branch);

}  // namespace harbor
