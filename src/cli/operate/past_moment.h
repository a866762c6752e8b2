#pragma once

// Turns a time that an operator gives into one moment across a site's logs.

#include "cli/operate/site.h"
#include "node/messages/past_messages.h"

namespace harbor {

// At most one is set. With neither, it means the present.
struct PastTime {
  std::optional<WallMs> date_ms;  // By the clocks of the primary that wrote then.
  std::optional<Duration> age;
};

struct PastMoment {
  WallMs date_ms = 0;
  std::vector<LogPoint> points;  // For each log, the last entry that is not after it.
  // False only for the present of a copy that gets no entries. The points are then the logs' ends,
  // which is what a plain promotion keeps.
  bool is_one_moment = true;
  // For each log, its own time at the moment, by which keys had expired. Empty for the present,
  // where that is the time of its point.
  std::vector<WallMs> log_times_ms;
};

// Invariant: no entry that is kept can have followed one that is not, in any log. The present keeps
// all that the site had when it was asked.
//
// Throws kRefused if the time is ambiguous, or some log has no entry after it yet, and kNotFound if
// some log no longer has it. Nothing is pinned, so a log may yet fail to give the state.
Task<PastMoment> FindPastMoment(Site& site, PastTime time);

// All that these logs have. Throws kRefused if one is being seeded.
PastMoment EndsOf(const std::vector<LogDescription>& logs);

// As FindPastMoment for a date, among so many logs that are no site's.
using AskForCut = std::function<Task<LogCut>(CutLog)>;
Task<PastMoment> FindMomentAmong(uint32_t logs, AskForCut ask, PastTime time);

// The same moment in one log. It does without other logs that cannot answer.
Task<LogCut> FindPastCut(Site& site, PastTime time, LogId log);

}  // namespace harbor
