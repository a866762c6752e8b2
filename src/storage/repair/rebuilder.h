#pragma once

#include "storage/repair/collector.h"
#include "storage/repair/ledger.h"
#include "storage/repair/messages.h"
#include "storage/repair/pacer.h"

namespace harbor {

// Takes a log's due extents, worst first, has other nodes rebuild them, and commits the results.
class Rebuilder {
 public:
  Rebuilder(Cluster& cluster, Catalog& catalog, Ledger& ledger, Collector& collector, Pacer& pacer);

 private:
  struct Plan {
    RebuildCopies request;
    std::vector<Draft> drafts;  // One for each new copy.
    bool refills = false;       // Whether a lost copy goes back to its node.
    NodeId worker{};
  };

  Task<> Dispatch();
  Plan Place(Ledger::Job job);
  bool MayRefill(NodeId node, std::span<const NodeId> others) const;
  NodeId ChooseTarget(std::span<const NodeId> others);
  NodeId ChooseWorker(const Plan& plan, std::span<const uint64_t> reads) const;
  Task<> Run(Plan plan, Counted slot);
  Task<> Rebuild(const Plan& plan, Counted slot);
  Task<> EndFailedJob(CopyId id);
  void RequireUp(NodeId node, Incarnation incarnation) const;
  void Complain(const Error& error);

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
  Collector& collector_;
  Pacer& pacer_;
  std::map<NodeId, uint64_t> last_turn_;  // As a target.
  uint64_t turns_ = 0;
  size_t building_ = 0;
  Mutex trying_;  // A trial read may hold a whole extent in memory.
  Signal commit_now_;
  Instant quiet_until_{};
  Scope scope_;
};

}  // namespace harbor
