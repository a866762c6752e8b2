#pragma once

#include "cli/backup/trail.h"

namespace harbor {

struct TrailCut {
  const Trail* trail = nullptr;
  LogCut cut;
};

// The latest moment that some trail of each of so many logs has, as a cut for each log. Empty if
// there is none.
//
// Invariant: longer or further trails never give an earlier moment. So it goes by reigns and steady
// time, and by no date.
Task<std::vector<TrailCut>> FindLatestMoment(ObjectStore& store, std::span<const Trail> trails,
                                             uint32_t logs);

}  // namespace harbor
