#pragma once

#include <span>

#include "cluster/cluster.h"
#include "stream/copy_ids.h"

namespace harbor {

// An empty extent on these nodes, in their present incarnations.
DraftExtent NewExtent(const Cluster& cluster, CopyIds& ids, StreamKind kind,
                      std::span<const NodeId> nodes);

// Whether a writer would rather go on elsewhere than wait longer for these holders.
using WouldMove = std::function<bool(std::span<const NodeId> stragglers)>;

// Appends `blocks[i]` to holder i at `offset`, and returns once all have synced. Once most have,
// the rest get `slow_holder` plus a multiple of the time so far; in a commit, suspects get less if
// there are nodes to replace them, and all get more after many alarms. Throws kFenced; on any other
// failure it makes the culprits suspects and throws kUnavailable, and the extent is finished. It
// also throws kUnavailable, but blames nobody, if `would_move` agrees after a tenth of the wait.
Task<> AppendToHolders(Cluster& cluster, const Extent& extent, uint64_t offset,
                       std::vector<Bytes> blocks, Priority priority, Duration slow_holder,
                       WouldMove would_move = {});

// Writes a log or directory extent, one stripe at a time. So any block of a stripe proves that the
// stripe before it is committed.
class ExtentWriter {
 public:
  ExtentWriter(Cluster& cluster, DraftExtent fresh, Duration slow_holder)
      : cluster_(cluster), fresh_(std::move(fresh)), slow_holder_(slow_holder) {}

  // At its committed length.
  const Extent& extent() const { return fresh_.extent; }
  const Draft& draft() const { return fresh_.draft; }
  std::vector<NodeId> nodes() const;

  // Yields false, now and from then on, if the stripe did not commit. Throws kFenced.
  Task<bool> Append(Bytes payload, WouldMove would_move = {});
  bool failed() const { return failed_; }
  // Whether it is worth writing on: no holder is down, restarted, leaving, or needlessly full or
  // slow.
  bool Sound() const;

 private:
  Cluster& cluster_;
  DraftExtent fresh_;
  Duration slow_holder_;
  bool failed_ = false;
};

// Whether every holder says that the extent's epoch is still unfenced. Throws kFenced.
Task<bool> HoldersVouch(Cluster& cluster, Extent extent, Duration timeout);

}  // namespace harbor
