#pragma once

#include <algorithm>

#include "log/owner/history.h"

namespace harbor {

// How far steady time can have gone back between two terms in a row. A log's own time never does,
// so the lead rose by as much. It also rises when a doubt ends, while steady time runs on.
inline int64_t LongestStepBackMs(const Term& before, const Term& term) {
  const bool ends_doubt =
      term.doubted_ms == 0 && term.era == before.era && term.base.IsSameAs(before.base);
  return std::max<int64_t>(term.lead_ms - before.lead_ms - (ends_doubt ? before.doubted_ms : 0), 0);
}

}  // namespace harbor
