#pragma once

#include <tuple>

#include "core/base/pack.h"

namespace harbor {

// One primary's time as the writer of a history.
struct Reign {
  // Set in each stamp that is above those of all reigns that its cluster knew of. Releases up to
  // 0.2.0 did not see to that, so their reigns are ordered by era.
  static constexpr uint64_t kOrderedStamp = uint64_t{1} << 63;
  // Below a stamp's date, so that two promotions in one millisecond differ.
  static constexpr int kRandomStampBits = 20;
  static constexpr uint64_t kRandomStampMask = (uint64_t{1} << kRandomStampBits) - 1;

  ClusterId founder{};  // Names the history: the cluster that wrote its first entries. 0 for none.
  uint64_t era = 0;     // One more than any that its cluster knew of.
  uint64_t stamp = 0;   // From the date, so it orders promotions that did not know of each other.

  bool empty() const { return founder == ClusterId{}; }
  auto Rank() const { return std::tuple(stamp >= kOrderedStamp ? stamp : 0, era, stamp); }
  // The reigns of two histories mean nothing to each other.
  bool Supersedes(const Reign& other) const {
    return founder == other.founder && Rank() > other.Rank();
  }
  bool IsForeignTo(const Reign& other) const {
    return !empty() && !other.empty() && founder != other.founder;
  }
  bool operator==(const Reign&) const = default;
  HARBOR_FIELDS(founder, era, stamp);
};

}  // namespace harbor
