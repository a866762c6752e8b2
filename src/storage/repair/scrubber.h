#pragma once

#include "storage/repair/ledger.h"

namespace harbor {

// Has holders check their own copies: all of them once a period, and on demand.
class Scrubber {
 public:
  Scrubber(Cluster& cluster, Catalog& catalog, Ledger& ledger, Duration period);

  // Checks every block, and waits for the repairs for as long as they make progress.
  Task<ScrubReport> ScrubNow();

 private:
  struct Findings {
    ScrubReport report;
    std::set<CopyId> damaged;
  };

  Task<> ScrubSlowly();
  Task<> Check(Extent extent, Findings& findings);
  Task<> AwaitRepairs(std::set<CopyId>& damaged);

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
  Duration period_;
  Scope scope_;
};

}  // namespace harbor
