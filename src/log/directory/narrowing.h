#pragma once

// After a power cut, a `3x` log opens with two nodes off only if its extents have all six holders.
// Power that fails unevenly looks like a row of single failures, and would leave narrower ones.
//
// Invariant: a large site opens a narrower extent only while more than half of its nodes are alive,
// or once it has waited ten seconds since it last opened one on all holders. A holder that is dead,
// and not merely late, is never a reason to do without extra holders before then. This decides only
// when an extent opens, and nothing about what commits. testkit/model/narrowing.pml checks it.

#include "cluster/members/site/cluster.h"
#include "core/runtime/scope.h"
#include "log/directory/shortage.h"

namespace harbor {

// The rule, for the opening of one extent.
class Narrowing {
 public:
  Narrowing(Cluster& cluster, Shortage& shortage);

  // How many extra holders the next attempt should have, for an extent of that code.
  size_t Extras(Code of_extent) const;
  // Whether an attempt on so many holders may be made now. If not, ask again soon.
  bool Allows(size_t holders);
  // An attempt has failed for these.
  void NoteLate(std::span<const NodeId> nodes);
  // An attempt has succeeded on so many holders.
  void NoteOpened(size_t holders);

 private:
  Task<> Ask(NodeId node);
  bool MostAreAlive();

  Cluster& cluster_;
  Shortage& shortage_;
  const bool is_large_;
  const Instant began_ = Now();
  std::vector<std::vector<NodeId>> late_;  // In each attempt.
  std::map<NodeId, bool> answered_;        // The latest ping.
  Scope scope_;
};

}  // namespace harbor
