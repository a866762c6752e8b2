#pragma once

// What fails together: the nodes of a machine, and the machines of a failure domain.
//
// Invariant: a stripe is placed with at most one block on a machine, and a node's machine never
// changes. So whoever counts what silent nodes may hold counts a machine once. The rule does not
// bend when machines are few, since no reader could tell for which stripes it had.
// See testkit/model/machines.pml, and journal/a-node-for-each-disk.md.

#include <set>

#include "cluster/members/records/view.h"

namespace harbor {

// The room that the holders of one stripe leave. The members must outlive it.
class StripeRoom {
 public:
  bool MachineIsFree(const Member& node) const { return !machines_.contains(node.machine); }
  bool Admits(const Member& node, size_t per_domain) const;
  void Add(const Member& node);
  // Yields whether it was admitted.
  bool TryToAdd(const Member& node, size_t per_domain);

 private:
  std::map<std::string_view, size_t> in_domain_;
  std::set<std::string_view> machines_;
};

// Counts nodes, but those of a machine as one. Each node is to be given once.
class MachineCount {
 public:
  // Yields whether the count rose.
  bool Add(const Member& node);
  size_t count() const { return count_; }

 private:
  std::set<std::string> named_;
  size_t count_ = 0;
};

// How many blocks of one stripe these nodes may have between them. A node may be given twice.
size_t MostBlocksOn(const std::vector<Member>& nodes, Code code);
// Whether that is all of its blocks. A node that the view lacks counts by itself.
bool MayHoldAStripe(const View& view, const std::set<NodeId>& nodes);

// Throws kRefused if `node` names another machine than its earlier record does.
void RequireSameMachine(const Member& known, const Member& node);
// The same for each of `nodes` that is known.
void RequireSameMachines(const std::vector<Member>& known, const std::vector<Member>& nodes);

}  // namespace harbor
