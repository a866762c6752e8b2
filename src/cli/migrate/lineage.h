#pragma once

#include <map>
#include <set>

#include "core/base/pack.h"

namespace harbor::migrate {

// What a source is known by, so that its notes are found again at another address.
struct Lineage {
  // Addresses that an operator has given for it, and the ids of its servers and cluster nodes.
  std::set<std::string> names;
  // Its replication ids, each with the offset at which it was first seen.
  std::map<std::string, int64_t> histories;
  // Those that its primaries followed before they were promoted, with the offsets of that.
  std::map<std::string, int64_t> forks;
  HARBOR_FIELDS(names, histories, forks);

  void Add(const Lineage& later);
  bool SharesAnIdWith(const Lineage& earlier) const;
  // Whether it was promoted after the earlier one was first seen: a failover, or else a split.
  bool ForkedFrom(const Lineage& earlier) const;
  // Whether it has gone over from the other's history to a fork of that.
  bool HasLeft(const Lineage& other) const;
  bool operator==(const Lineage&) const = default;
};

}  // namespace harbor::migrate
