#pragma once

#include "log/takeover/search.h"

namespace harbor {

// What the streams of a grant tell of entries that they may lack. A standby's set only `vouched`.
struct StreamsWord {
  std::optional<LogId> lost;  // It has given up data since the grant was made.
  bool vouched = true;        // Since then, holders that ran throughout have vouched for every end.
  Position committed = 0;     // As far as the batches prove.
};

// Whether a stream of a standby's grant may have forgotten batches, of which only the source knows.
bool MayLackConfirmed(const Grant& grant, LogId stream, const Mishaps& mishaps);

// Adds the entries that follow the log's own extents in the streams of its grant. Waits for all of
// those streams, and says so in the log's standing. It closes an own grant, so the log's extents
// must be fenced by now, or the former owner could open that again at a new lander.
Task<StreamsWord> CollectLanded(LogContext& context, Intent intent, Inheritance& found);

}  // namespace harbor
