#include "cli/operate/reigns.h"

#include "cluster/members/records/role_transition.h"
#include "cluster/members/time/reign_clock.h"
#include "log/format/step_back.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

std::vector<ReignAge> AgesAt(const LogDescription& log) {
  return log.time ? AgesOf(log.settings, *log.time) : std::vector<ReignAge>{};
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
  // later one to stand.
  const WallMs time_ms = StampTimeAfter(latest, AgesAt(logs.front()), logs.front().date_ms);
  const uint64_t stamp = Reign::kOrderedStamp |
                         static_cast<uint64_t>(time_ms) << Reign::kRandomStampBits |
                         (Random() & Reign::kRandomStampMask);
  return Outranking(latest, {latest.founder, LatestEra(logs) + 1, stamp});
}

void NoteStartOfReign(Settings& crowned, std::span<const LogDescription> logs,
                      const LogDescription& own) {
  if (!own.time) return;
  std::vector<Reign> seen = {own.settings.role.reserved()};
  for (const LogDescription& log : logs) {
    for (const Term& term : log.history.terms) {
      if (ReignOf(term) != seen.back()) seen.push_back(ReignOf(term));
    }
  }
  crowned.reign_starts.reset();
  StoreAge(crowned, AgeOfNew(crowned.followed, LatestReign(logs), AgesAt(logs.front()), seen),
           *own.time);
}

}  // namespace harbor
