#include "cli/operate/reigns.h"

#include <algorithm>

#include "cluster/members/role_transition.h"
#include "mirror/admission.h"

namespace harbor {
namespace {

// The median of the logs' times. Guesses count only if no log knows better.
WallMs TimeOf(std::span<const LogDescription> logs) {
  // Its rival may run a release that goes by the date.
  if (logs.front().settings.level < FormatLevel::kSafeguards) return logs.front().date_ms;
  std::vector<WallMs> known;
  std::vector<WallMs> guessed;
  for (const LogDescription& log : logs) {
    (log.knows_time.value_or(false) ? known : guessed).push_back(log.time_ms.value_or(log.date_ms));
  }
  std::vector<WallMs>& times = known.empty() ? guessed : known;
  std::ranges::sort(times);
  return times.at(times.size() / 2);
}

}  // namespace

Reign LatestReign(std::span<const LogDescription> logs) {
  Reign latest;
  for (const LogDescription& log : logs) {
    const Reign own = ReignOf(log.settings, log.history, log.end.position);
    if (latest.empty() || own.Supersedes(latest)) latest = own;
  }
  for (const LogDescription& log : logs) {
    latest = LatestKnown(log.settings.followed, latest);
  }
  return latest;
}

Reign NextReign(std::span<const LogDescription> logs) {
  const Reign latest = LatestReign(logs);
  // Any order of two promotions that do not know of each other is safe. The operator means the
  // later one to stand. Wall clocks may be wrong, but both sites keep the logs' time.
  const uint64_t stamp = Reign::kOrderedStamp |
                         static_cast<uint64_t>(TimeOf(logs)) << Reign::kRandomStampBits |
                         (Random() & Reign::kRandomStampMask);
  return Outranking(latest, {latest.founder, LatestEra(logs) + 1, stamp});
}

}  // namespace harbor
