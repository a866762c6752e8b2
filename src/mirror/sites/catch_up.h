#pragma once

// How a standby's log learns what it must hold before it has every confirmed write.

#include "log/owner/open_log.h"
#include "mirror/wire/messages.h"

namespace harbor {

// For a source whose log had reached `end` with the peer's present entry bound. Empty unless it is
// a primary that awaits the peer.
Added<CatchUpGoal> GoalFor(const OpenLog& open_log, const Peer& peer, Position end);

// Whether a sink that ends at `last` has yet to store the goal. The first of a ruling stands, so
// that a log which only lags is not taken for one that has yet to catch up.
bool IsNewGoal(const Added<CatchUpGoal>& goal, const Added<CatchUpGoal>& stored, Position last);

// Whether a sink has accepted a loss, and has reached no goal that lies beyond it.
bool IsRefilling(const OpenLog& open_log);

// For `promote`. A log that has accepted a loss, and has had no goal since, cannot know what it
// lacks. If another standby may have that, its goal is out of reach.
Added<CatchUpGoal> GoalToMeet(const OpenLog& open_log);

// A source below level 3 does not record who has caught up, so its sink cannot know what it lacks.
// Yields a goal that is out of reach until that source is upgraded, if the sink must store one.
Added<CatchUpGoal> GoalUnderOldSource(const OpenLog& open_log, const Batch& batch);

// Whether a sink must store the goal of a probe before it answers. One that `wants_any` takes
// another of the same ruling.
bool NeedsGoal(const OpenLog& open_log, const Added<CatchUpGoal>& goal, bool wants_any);

}  // namespace harbor
