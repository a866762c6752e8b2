#include "cli/operate/reigns.h"

#include "cluster/members/role_transition.h"
#include "mirror/admission.h"

namespace harbor {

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
  // later one to stand. The clock of the command's own machine is checked by nothing.
  const uint64_t stamp = Reign::kOrderedStamp |
                         static_cast<uint64_t>(logs.front().date_ms) << Reign::kRandomStampBits |
                         (Random() & Reign::kRandomStampMask);
  return Outranking(latest, {latest.founder, LatestEra(logs) + 1, stamp});
}

}  // namespace harbor
