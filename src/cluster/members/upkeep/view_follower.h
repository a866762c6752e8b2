#pragma once

#include "cluster/members/site/cluster.h"
#include "cluster/members/site/old_etcd.h"
#include "cluster/members/site/uplink.h"

namespace harbor {

// Waits briefly for view records changed after `since`.
struct GetViewChanges {
  static constexpr std::string_view kMethod = "cluster.changes";
  using Reply = MetaStore::Changes;

  uint32_t generation = 0;
  MetaStore::Revision since = 0;
  HARBOR_FIELDS(generation, since);
};

// Keeps the view current. The roots watch etcd, and changes pass down from them, so that neither
// etcd's work for a change nor any node's grows with the cluster.
class ViewFollower {
 public:
  ViewFollower(Cluster& cluster, Uplink& uplink) : cluster_(cluster), uplink_(uplink) {}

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
  enum class Watched : uint8_t { kGoesOn, kFailed, kRebuilt };

  Task<> Follow();
  // Ends once several relays in a row have failed, this node is a root, or the generation is over.
  Task<> FollowRelays(uint32_t generation);
  // Learns of one batch of changes.
  Task<Watched> WatchEtcd();
  void Learn(const MetaStore::Changes& changes);
  // Waits while etcd lacks what the view has. Yields whether it was rebuilt, or has it after all.
  Task<bool> AwaitRebuildOrReturn();
  bool IsContinuedBy(const MetaStore::Changes& all) const;

  Cluster& cluster_;
  Uplink& uplink_;
  std::string lineage_;
  MetaStore::Revision through_ = 0;
  bool is_fed_ = false;  // Changes reach it, as far as it knows.
  bool lost_etcd_ = false;
  Duration relay_lateness_{};  // Grows while relays time out, since all may be overloaded.
  Instant batches_paid_at_{};  // When those so far would have ended, without bursts.
  Instant next_batch_at_{};
  // The last answer to a child, and the revision that it was asked for. The others want the same.
  std::pair<MetaStore::Revision, MetaStore::Changes> relayed_;
  bool etcd_lacks_view_ = false;
  uint64_t reconnections_ = 0;
  Signal advanced_;
};

}  // namespace harbor
