#pragma once

// Lost writes are made again long after their time, when some of their deadlines have passed.
//
// Invariant: a deadline deletes a key only if no later lost write put it off in time.

#include "cli/operate/replay.h"

namespace harbor {

// Gives each write's keys the latest deadlines that they went on to have, and sets `ends_ms`.
// Yields, for each write, the earlier ones that got a deadline from it, and so are wrong without
// it.
std::vector<std::vector<size_t>> ProlongDeadlines(std::span<LostWrite> writes,
                                                  int64_t ahead_of_date_ms);

}  // namespace harbor
