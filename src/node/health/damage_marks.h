#pragma once

#include "cluster/members/site/cluster.h"
#include "core/runtime/disk.h"
#include "core/runtime/signal.h"

namespace harbor {

// Has a log's owner check an extent. Yields whether the log still has it, with a copy on `node`.
struct CheckMarkedExtent {
  static constexpr std::string_view kMethod = "repair.check_marked";
  using Reply = bool;

  CopyId extent;
  NodeId node{};
  HARBOR_FIELDS(extent, node);
};

// The extents whose copy on this node has failed a check. An owner may die before its directory
// has a note of that, so the node tells each later owner.
//
// Invariant: a mark is synced before the check's verdict leaves the node, if the disk takes it. A
// mark only causes another check, so a stale one does no harm.
class DamageMarks {
 public:
  DamageMarks(Cluster& cluster, std::shared_ptr<Disk> disk)
      : cluster_(cluster), disk_(std::move(disk)) {}

  Task<> Load();
  // Never throws.
  Task<> NoteVerdict(CopyId extent, bool is_intact);
  // Never ends.
  Task<> KeepTellingOwners();

 private:
  Task<> Tell(CopyId extent);
  Task<> Save();

  Cluster& cluster_;
  std::shared_ptr<Disk> disk_;
  std::map<CopyId, Epoch> marks_;  // With the epoch of the last owner that was told, or 0.
  Mutex saving_;
};

}  // namespace harbor
