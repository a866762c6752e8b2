#pragma once

#include "resp/batch.h"

namespace harbor::resp {

// Adds what the requests from `first` on will read, as far as their arguments tell.
void AddReadHints(const Batch& batch, size_t first, std::vector<ReadHint>& hints);

}  // namespace harbor::resp
