#include "cluster/members/site/revision_ages.h"

#include "core/runtime/loop.h"

namespace harbor {

void RevisionAges::NoteSeen(MetaStore::Revision revision) {
  old_ = HourOld();
  old_from_.erase(old_from_.begin(), old_from_.upper_bound(Now()));
  MetaStore::Revision& latest = old_from_[std::chrono::ceil<std::chrono::minutes>(Now() + 1h)];
  latest = std::max(latest, revision);
}

MetaStore::Revision RevisionAges::HourOld() const {
  MetaStore::Revision old = old_;
  for (const auto& [from, revision] : old_from_) {
    if (from > Now()) break;
    old = std::max(old, revision);
  }
  return old;
}

}  // namespace harbor
