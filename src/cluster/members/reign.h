#pragma once

#include <tuple>

#include "core/base/pack.h"

namespace harbor {

// One primary's time as the writer of a history.
struct Reign {
  ClusterId founder{};  // Names the history: the cluster that wrote its first entries. 0 for none.
  uint64_t era = 0;
  uint64_t stamp = 0;  // Orders the promotions that, unaware of each other, took the same era.

  bool empty() const { return founder == ClusterId{}; }
  // The eras of two histories mean nothing to each other.
  bool Supersedes(const Reign& other) const {
    return founder == other.founder && std::tie(era, stamp) > std::tie(other.era, other.stamp);
  }
  bool IsForeignTo(const Reign& other) const {
    return !empty() && !other.empty() && founder != other.founder;
  }
  bool operator==(const Reign&) const = default;
  HARBOR_FIELDS(founder, era, stamp);
};

}  // namespace harbor
