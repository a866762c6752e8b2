#include "storage/stream/commit_rule.h"

#include "cluster/members/placement/landing_streams.h"

namespace harbor {

// A stripe that does not decode from k-m blocks is lacked by enough holders to be dropped.
Code CommitRule::CodeFor(Code site, const CopyId& extent) {
  const auto [k, m] = site;
  const bool lands = IsLandingStream(extent.log) && extent.kind == StreamKind::kLog;
  if (!lands || k < m + 2) return site;
  return {static_cast<uint8_t>(k - m), static_cast<uint8_t>(2 * m)};
}

bool CommitRule::IsRuledOutByAbsence(size_t absent) const { return absent > slack(); }

bool CommitRule::IsRuledOutByLack(size_t lacking, size_t witnesses) const {
  HARBOR_CHECK(witnesses <= lacking && lacking <= holders_);
  return lacking > lost_disks_ + slack() && witnesses > slack();
}

}  // namespace harbor
