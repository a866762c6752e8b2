#pragma once

#include "log/collections/exported_effect.h"
#include "log/state/transaction.h"

namespace harbor {

// How a log's time stood to the date at one of its entries.
struct Dating {
  static Dating Of(const LogTime& time) { return {time.ahead_of_date_ms, time.gaps.count()}; }

  int64_t ahead_of_date_ms = 0;
  uint32_t gaps = 0;
  HARBOR_FIELDS(ahead_of_date_ms, gaps);
};

// Makes an exported write again, on keys that hold what they held when it was first made. Indexes
// and headers are worked out afresh, so no input can break a collection. A key whose `ends_ms` has
// passed is just deleted. Deadlines are dates by `dating`, so the present date moves none.
//
// Throws kRefused if the keys cannot have held that: one that it amends is missing, or has another
// type, or ends up with another count. The caller then abandons the entry.
void Reapply(Transaction& data, const ExportedEffects& effects, Dating dating);

}  // namespace harbor
