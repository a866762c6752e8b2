#pragma once

#include "storage/repair/scrubber.h"

namespace harbor {

// Checks every copy of a log once in a period. Each extent has a fixed turn in the period, by the
// cluster's steady time, so neither new extents nor new owners put it off. The catalog records
// how far the round has come, and a new owner makes up the turns since.
class ScrubRound {
 public:
  ScrubRound(Cluster& cluster, Catalog& catalog, Ledger& ledger, Scrubber& scrubber,
             Duration period);

 private:
  // An extent whose turn has left copies unchecked, or damaged and not yet rebuilt.
  struct Unfinished {
    WallMs turn_ms = 0;
    std::vector<Holder> unchecked;
  };

  Task<> Run();
  Task<std::set<std::pair<WallMs, CopyId>>> TurnsUntil(WallMs end_ms);
  Task<> TakeTurn(CopyId id, WallMs turn_ms);
  Task<> WaitUntil(WallMs steady_ms);
  Task<> CheckAgain();
  Task<std::vector<Holder>> CheckThoseFit(Extent extent, std::vector<Holder> holders);
  bool WouldForgetDamage(const CopyId& id) const;
  Task<> RecordPlace();

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
  Scrubber& scrubber_;
  const int64_t period_ms_;
  const Duration tick_;
  WallMs through_ms_ = 0;      // Every turn until then has been taken.
  bool has_moved_on_ = false;  // Since the place was recorded.
  Instant next_record_at_{};
  std::map<CopyId, Unfinished> unfinished_;
  Scope scope_;
};

}  // namespace harbor
