#pragma once

// Lost writes are made again long after their time, when some of their deadlines have passed.
//
// Invariant: a deadline deletes a key only if no later lost write put it off in time.

#include "cli/operate/replay.h"

namespace harbor {

// Restates each deadline by the date of the fork, from which the old primary's may have stepped.
// After an outage there, only dates could place a deadline, so a write with one is uncertain.
void DateByFork(std::span<LostWrite> writes, Dating fork);

// A write gives a key the deadline of a later one, and so is wrong without that.
struct BorrowedDeadline {
  size_t write = 0;
  Bytes key;
  WallMs own_ends_ms = 0;
};

// Gives each write's keys the latest deadlines that they went on to have, and sets `ends_ms`.
// Yields, for each write, what earlier ones have borrowed from it.
std::vector<std::vector<BorrowedDeadline>> ProlongDeadlines(std::span<LostWrite> writes,
                                                            int64_t ahead_of_date_ms);

}  // namespace harbor
