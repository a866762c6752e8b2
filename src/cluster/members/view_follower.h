#pragma once

#include "cluster/members/cluster.h"
#include "cluster/members/old_etcd.h"

namespace harbor {

// Waits briefly for view records changed after `since`.
struct GetViewChanges {
  static constexpr std::string_view kMethod = "cluster.changes";
  using Reply = MetaStore::Changes;

  uint32_t generation = 0;
  MetaStore::Revision since = 0;
  HARBOR_FIELDS(generation, since);
};

// Keeps the view current. A few nodes watch etcd and relay to the rest, so that etcd's work for a
// change does not grow with the cluster.
class ViewFollower {
 public:
  explicit ViewFollower(Cluster& cluster) : cluster_(cluster) {}

  // Also takes its turn at mending etcd's records.
  // Ends when etcd's contents have been rebuilt, which makes the view meaningless.
  Task<> Run();
  Task<MetaStore::Changes> Relay(GetViewChanges request);
  // `bound_version` is that of the latest settings that this node's logs have bound.
  Task<bool> Answer(IsAheadOfEtcd request, uint64_t bound_version);
  // How far it has followed etcd, unless that was in another generation than the view's.
  std::optional<MetaStore::Revision> through() const;
  bool etcd_lacks_view() const { return etcd_lacks_view_; }
  // How often its watch of etcd has come back after failing.
  uint64_t reconnections() const { return reconnections_; }

 private:
  std::optional<NodeId> PickRelay(size_t failures) const;
  Task<> Follow();
  // Waits while etcd lacks what the view has. Yields whether it was rebuilt, or has it after all.
  Task<bool> AwaitRebuildOrReturn();
  bool IsContinuedBy(const MetaStore::Changes& all) const;

  Cluster& cluster_;
  std::string lineage_;
  MetaStore::Revision through_ = 0;
  bool watching_etcd_ = false;
  bool etcd_lacks_view_ = false;
  uint64_t reconnections_ = 0;
  Signal advanced_;
};

}  // namespace harbor
