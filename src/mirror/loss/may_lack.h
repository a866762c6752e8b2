#pragma once

// Why a standby's log may lack confirmed writes. `promote` refuses for these reasons, and `status`
// shows them. No I/O. See cluster/members/records/awaited.h and lack_keeper.h.

#include "log/format/directory_state.h"
#include "log/format/known_lack.h"

namespace harbor {

// A log that is whole, and not empty.
struct FilledLog {
  LogId id{};
  const History& history;
  Position last = 0;
  Reign reign;              // Of its last entry, or its cluster's if that takes writes.
  Added<CatchUpGoal> goal;  // As GoalToMeet gives it.
  KnownLack told;
};

// Nothing if it has them all. `word` is the latest that its cluster knows.
std::string WhyMayLack(const Settings& own, const std::optional<AwaitedPeers>& word,
                       const FilledLog& log);

}  // namespace harbor
