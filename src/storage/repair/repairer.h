#pragma once

#include "cluster/members/site/cluster.h"
#include "storage/blocks/block_store.h"
#include "storage/repair/catalog.h"

namespace harbor {

struct RepairOptions {
  Duration delay = 10min;  // How long a node may be down before its copies are rebuilt.
  Duration scrub_period = 168h;
  Duration lag_target = 150ms;  // Repair slows down, to its floor, while lag is above this.
  uint64_t floor_bytes_per_second = 8 * kMiB;  // Read for each node, with one block lost.
};

struct StripeHealth {
  std::vector<uint64_t> stripes_by_lost;  // Index: blocks lost or out of reach.
  uint64_t bytes_to_rebuild = 0;
  uint64_t data_bytes = 0;      // Payload of all extents.
  bool surveyed = false;        // False until every live holder has said what it has.
  uint64_t bytes_waiting = 0;   // Of those to rebuild: not due, since their nodes may yet return.
  std::vector<NodeId> drained;  // The draining nodes that hold no part of any extent.
  HARBOR_FIELDS(stripes_by_lost, bytes_to_rebuild, data_bytes, surveyed, bytes_waiting, drained);
};

struct RepairCounters {
  uint64_t bytes_read = 0;  // Counted at this node as a helper.
  uint64_t bytes_rebuilt = 0;
  HARBOR_FIELDS(bytes_read, bytes_rebuilt);
};

struct ScrubReport {
  uint64_t bytes_checked = 0;
  uint64_t copies_damaged = 0;
  uint64_t extents_unreadable = 0;
  uint64_t copies_unrepaired = 0;  // Of those damaged.
  uint64_t copies_unchecked = 0;   // Their holders did not answer.
  HARBOR_FIELDS(bytes_checked, copies_damaged, extents_unreadable, copies_unrepaired,
                copies_unchecked);
};

// Looks after one log's extents for as long as it exists: rebuilds, drains, scrubs, and deletes
// garbage. Destroyed before its Catalog.
class LogRepair {
 public:
  virtual ~LogRepair() = default;

  virtual StripeHealth health() const = 0;
  // The sealed extents that no node which is merely down could make readable again.
  virtual std::vector<CopyId> LostExtents() const = 0;
  // Those, and the ones that may be, but whose rebuild has yet to be tried.
  virtual std::vector<CopyId> SuspectExtents() const = 0;
  // Those, and the ones that lack more than m blocks because nodes are down.
  virtual std::vector<CopyId> UnreadableExtents() const = 0;
  // Notified when there may be a new one.
  virtual Signal& endangered() = 0;
  virtual void ReportDamage(const CopyId& extent, const Holder& holder) = 0;
  // Says that the directory no longer has these copies, so they can go without a survey.
  virtual void Release(std::vector<Holder> holders) = 0;
  // Sends the deletions that have gathered, which an heir would find only by its slow sweep.
  virtual void DeleteReleased() = 0;
  // Deletes all garbage on all live nodes, and waits until the space is free.
  virtual Task<> CollectGarbage() = 0;
  // Checks the blocks of one sealed extent. Yields false if a holder gave no verdict.
  virtual Task<bool> Check(Extent extent) = 0;
  // Checks every block, and waits for the repairs.
  virtual Task<ScrubReport> Scrub() = 0;
};

// A node's part in repair: one budget for all its logs, and the work it does for other owners.
class Repairer {
 public:
  // `lag` gives the worst current lag of the logs that this node ships or receives.
  static std::unique_ptr<Repairer> Create(Cluster& cluster, RpcServer& server, BlockStore& store,
                                          std::function<Duration()> lag, RepairOptions options);
  virtual ~Repairer() = default;

  virtual std::unique_ptr<LogRepair> Adopt(Catalog& catalog) = 0;
  virtual RepairCounters counters() const = 0;
};

}  // namespace harbor
