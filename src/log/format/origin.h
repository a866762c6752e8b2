#pragma once

// Where a copy's rows and entries came from, and which keys it holds.

#include "cluster/members/records/peer.h"
#include "log/format/history.h"

namespace harbor {

// A copy that began from another cluster's rows instead of from the first entry.
struct Seed {
  bool copying = false;
  ClusterId source{};
  uint64_t source_era = 0;
  Bytes next_row;         // The rows before this one are in files.
  Position ready_at = 0;  // The rows are of mixed ages until the log reaches this position.
  TermId ready_term{};    // Of the entry there. Release 0.1.0 did not record it.

  // Whether a cluster in `era`, whose log has `term` at `ready_at`, has every entry that the rows
  // came from. Replaying any other log would leave rows that it never had.
  bool EndsIn(TermId term, ClusterId cluster, uint64_t era) const {
    return ready_term != TermId{} ? term == ready_term : cluster == source && era <= source_era;
  }
  HARBOR_FIELDS(copying, source, source_era, next_row, ready_at, ready_term);
};

// What a standby knows about where its entries come from.
struct Origin {
  std::string name;
  std::vector<Address> addresses;  // So that shipping can be reversed after a promotion.
  Filter filter;                   // The keys that this copy holds.
  HARBOR_FIELDS(name, addresses, filter);
};

// A filtered copy that is promoted takes any key from then on, but lacks older ones. So do the
// copies that it seeds.
struct Widening {
  Filter before;
  Position at = 0;                // The first entry that is not filtered.
  std::vector<Widening> earlier;  // At most one: that which the copy had from its seed.

  // The latest of these before which some keys of `wanted` were left out, or null.
  const Widening* LatestToLack(const Filter& wanted) const;
  HARBOR_FIELDS(before, at, earlier);
};

}  // namespace harbor
