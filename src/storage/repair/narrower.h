#pragma once

#include "storage/repair/ledger.h"

namespace harbor {

// Takes the extra holders off sealed extents, once k+m copies in enough failure domains are seen to
// be intact. An extent that has fewer is rebuilt first, from all of its holders.
class Narrower {
 public:
  Narrower(Cluster& cluster, Catalog& catalog, Ledger& ledger);

 private:
  struct Retry {
    Instant at;
    Duration pause;
  };

  Task<> Run();
  Task<> TryToNarrow(Extent extent);
  BlockSet ChooseKept(const Extent& extent, BlockSet intact) const;
  Task<BlockSet> FindIntact(const Extent& extent);

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
  std::map<CopyId, Retry> retries_;
  Scope scope_;
};

}  // namespace harbor
