#pragma once

#include "storage/repair/scrubber.h"

namespace harbor {

// Passes damage on to a log's later owners, which would otherwise wait for the scrub to find it
// again. An extent stays noted in the directory until an owner has mended it, or has found every
// copy intact. A note only causes a check, so a stale one does no harm.
class DamageNotes {
 public:
  DamageNotes(Catalog& catalog, Ledger& ledger, Scrubber& scrubber);

  // Has the holder of a copy that a read found damaged check it, and so mark it.
  void ShowToHolder(const CopyId& extent, const Holder& holder);

 private:
  Task<> Check(Extent extent, Holder holder);
  Task<> Run();
  Task<> CheckInherited();
  std::vector<CopyId> ToNote() const;

  Catalog& catalog_;
  Ledger& ledger_;
  Scrubber& scrubber_;
  std::map<CopyId, std::vector<Holder>> unchecked_;  // Of the extents that earlier owners noted.
  Scope scope_;
};

}  // namespace harbor
