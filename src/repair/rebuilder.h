#pragma once

#include "repair/collector.h"
#include "repair/ledger.h"
#include "repair/messages.h"
#include "repair/pacer.h"

namespace harbor {

// Takes a log's due extents, worst first, has target nodes rebuild them, and commits the results.
class Rebuilder {
 public:
  Rebuilder(Cluster& cluster, Catalog& catalog, Ledger& ledger, Collector& collector, Pacer& pacer);

 private:
  struct Plan {
    RebuildCopies request;
    std::vector<Draft> drafts;  // One for each new copy.
  };

  Task<> Dispatch();
  Plan Place(Ledger::Job job);
  bool MayRefill(NodeId node) const;
  Task<> Run(Plan plan, Counted slot);
  Task<> Rebuild(const RebuildCopies& request);
  void Complain(const Error& error);

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
  Collector& collector_;
  Pacer& pacer_;
  Instant quiet_until_{};
  Scope scope_;
};

}  // namespace harbor
