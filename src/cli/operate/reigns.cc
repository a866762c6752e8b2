#include "cli/operate/reigns.h"

#include "mirror/admission.h"

namespace harbor {
namespace {

constexpr int kRandomStampBits = 20;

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
  // Any order of two promotions in one era is safe. The operator means the later one to stand.
  const uint64_t stamp =
      static_cast<uint64_t>(WallNow()) << kRandomStampBits | Random() % (1U << kRandomStampBits);
  return {latest.founder, std::max(latest.era, LatestEra(logs)) + 1, stamp};
}

void BeginReign(Settings& settings, Reign reign) {
  if (settings.role == Role::kPrimary) return;
  const uint64_t heard_of = reign.IsForeignTo(settings.followed) ? 0 : settings.followed.era;
  reign.era = std::max({reign.era, settings.era + 1, heard_of + 1});
  settings.role = Role::kPrimary;
  settings.era = reign.era;
  settings.followed = reign;
}

}  // namespace harbor
