#pragma once

#include "storage/repair/ledger.h"

namespace harbor {

// Has holders check their own copies, and tells the ledger what they find.
class Scrubber {
 public:
  struct Findings {
    ScrubReport report;
    std::set<CopyId> damaged;
  };

  Scrubber(Cluster& cluster, Catalog& catalog, Ledger& ledger)
      : cluster_(cluster), catalog_(catalog), ledger_(ledger) {}

  // Checks every block, and waits for the repairs for as long as they make progress.
  Task<ScrubReport> ScrubNow();
  // Checks the copies of these holders. Yields those that gave no verdict.
  Task<std::vector<Holder>> Check(Extent extent, std::vector<Holder> holders, Findings& findings);
  // Whether the extent has damage that repair may still mend.
  bool AwaitsRepair(const CopyId& extent) const;

 private:
  Task<> CheckAll(Extent extent, Findings& findings);
  Task<> AwaitRepairs(std::set<CopyId>& damaged);

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
};

}  // namespace harbor
