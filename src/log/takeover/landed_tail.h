#pragma once

#include "log/takeover/search.h"

namespace harbor {

// Adds the entries that follow the log's own extents in the streams of its grant. Waits for all of
// those streams, and says so in the log's standing.
Task<> CollectLanded(LogContext& context, Inheritance& found);

}  // namespace harbor
