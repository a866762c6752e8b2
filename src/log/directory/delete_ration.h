#pragma once

#include "cluster/members/placement/placement.h"
#include "log/directory/node_share.h"

namespace harbor {

// A delete takes space until a compaction has merged it, and the compaction needs space too. So
// once the disks are short of reserve, a log takes only a few deletes for each time that it is
// compacted.
class DeleteRation {
 public:
  explicit DeleteRation(const Cluster& cluster) : cluster_(cluster) {}

  bool IsUsedUp(const NodeShare& node) const {
    if (!was_short_ || HasRoom(cluster_)) return false;
    return taken_ >= node.disk_reserve() / kRationsInReserve / cluster_.view().log_count();
  }

  // All three are in bytes of entries.
  uint64_t taken() const { return taken_; }
  void Take(uint64_t bytes) {
    if (HasRoom(cluster_)) return;
    taken_ += bytes;
    was_short_ |= !HasReserveToSpare(cluster_);
  }
  void GiveBack(uint64_t bytes) {
    taken_ -= bytes;
    if (taken_ == 0) was_short_ = false;
  }

 private:
  static constexpr uint64_t kRationsInReserve = 16;

  const Cluster& cluster_;
  uint64_t taken_ = 0;
  // Space comes and goes with each merge, and the next one needs it.
  bool was_short_ = false;
};

}  // namespace harbor
