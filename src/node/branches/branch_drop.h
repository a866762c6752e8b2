#pragma once

// The steps by which a branch ends. See invariant 3 in cluster/members/records/branch.h.

#include <set>

#include "cluster/members/records/view.h"

namespace harbor {

// How whoever drops a branch, a command or a node, reaches the cluster.
class BranchDropper {
 public:
  virtual ~BranchDropper() = default;

  virtual const View& view() const = 0;
  const Settings& settings() const { return view().settings; }
  // Afterwards, settings() has the change.
  virtual Task<> Update(std::function<void(Settings&)> change) = 0;
  // The answer also proves that no earlier owner can commit or read.
  virtual Task<> AwaitBound(LogId log, uint64_t settings_version) = 0;
  // Those of its logs whose takeovers have found a loss. They are fenced, and will go no further.
  virtual Task<std::set<LogId>> FindLostLogs(Branch branch) = 0;
};

// The first step. It closes an open branch, and ends one that has never been open.
void BeginDrop(Branches& branches, uint32_t number);
// The others, for a branch that is closing in this version of the settings.
Task<> FinishDrop(BranchDropper& dropper, Branch branch, uint64_t settings_version);

}  // namespace harbor
