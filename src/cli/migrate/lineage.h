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
  // A replica that had been split off before the earlier source was seen is another source.
  bool Continues(const Lineage& earlier) const;
  bool operator==(const Lineage&) const = default;
};

}  // namespace harbor::migrate
