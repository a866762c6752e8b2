#pragma once

// How a primary hears of the reads of its slot map at other sites.

#include <set>

#include "cluster/members/records/view.h"

namespace harbor {

// For each user and host, the owners in the map that it was given.
using MapReads = std::map<uint64_t, std::set<NodeId>>;

// It travels as FindPrimary does. A peer that only receives may not send it.
struct ReportMapReads {
  static constexpr std::string_view kMethod = "mirror.map_reads";
  using Reply = bool;  // Whether the primary has them.

  std::vector<ClusterId> searched;
  bool from_fellow = false;
  ClusterId primary{};
  MapReads reads;
  HARBOR_FIELDS(searched, from_fellow, primary, reads);
};

// The primary's node that got a report gives it to its client port.
struct NoteMapReads {
  static constexpr std::string_view kMethod = "clients.map_reads";
  using Reply = Empty;

  MapReads reads;
  HARBOR_FIELDS(reads);
};

}  // namespace harbor
