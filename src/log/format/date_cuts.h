#pragma once

// Finds where a date divides a log, whether its entries are with its owner or in a backup.

#include <functional>

#include "core/runtime/task.h"
#include "log/format/past_times.h"
#include "log/state/entry.h"

namespace harbor {

struct DatedLog {
  const History& history;
  Applied end;
  // For a moment before the end. Throws kNotFound if the entries around it are gone.
  std::function<Task<LogCut>(LogMoment)> cut;
};

inline WallMs TimeOfDate(const Term& term, WallMs date_ms) { return date_ms - term.DateOf(0); }

// Throws kNotFound.
[[noreturn]] void FailAsAbsent();

// Yields the cut if the run has an entry after the moment. `kept` is the entry before the run, and
// moves on. The log ends at `last`.
std::optional<LogCut> CutInRun(const History& history, Position last, const Run& run,
                               LogMoment moment, Applied& kept);

// One for each time that the clocks showed the date, and perhaps repeats.
Task<std::vector<LogCut>> CutsAtDate(const DatedLog& log, WallMs date_ms);

// Throws kNotFound if there is none, and kRefused if they are of different moments.
LogCut OnlyCut(std::span<const LogCut> cuts);

// Takes in what has been measured since, unless a total may include later gaps.
void LearnLengths(Gaps& then, const Gaps& now);

}  // namespace harbor
