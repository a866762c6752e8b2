#pragma once

// What the cluster does about slow nodes. Each node's HealthWatch decides whether it is one.

#include <algorithm>

#include "cluster/members/records/view.h"

namespace harbor {

std::string_view HostOf(const Member& node);
std::string_view NameOf(Symptom symptom);

// More than this are no fault of their own, and moving their work would overload the others.
size_t MostShunned(const View& view);
size_t CountShunned(const View& view);

// Who should own logs and streams. Shunned nodes and those that warm up are left out, unless that
// would leave less than half of the nodes that take work.
class FitOwners {
 public:
  explicit FitOwners(const View& view);

  // Those that may be given more, in id order.
  const std::vector<NodeId>& nodes() const { return nodes_; }
  // Whether it may go on with what it has. One that warms up may.
  bool MayKeep(const Member& member) const {
    return member.TakesWork() && !(member.slow && picky_);
  }
  // Whether another node on its host is down, stopping or shunned, so that it may well be next.
  // That is said of less than a third of the nodes, or else of none.
  bool IsSuspect(NodeId node) const { return std::ranges::binary_search(suspects_, node); }

 private:
  std::vector<NodeId> nodes_;
  std::vector<NodeId> suspects_;
  bool picky_ = false;
};

}  // namespace harbor
