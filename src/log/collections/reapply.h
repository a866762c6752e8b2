#pragma once

#include "log/collections/exported_effect.h"
#include "log/state/transaction.h"

namespace harbor {

// Makes an exported write again, on keys that hold what they held when it was first made. Indexes
// and headers are worked out afresh, so no input can break a collection. A key whose `ends_ms` has
// passed is just deleted.
//
// Throws kRefused if the keys cannot have held that: one that it amends is missing, or has another
// type, or ends up with another count. The caller then abandons the entry.
void Reapply(Transaction& data, const ExportedEffects& effects);

}  // namespace harbor
