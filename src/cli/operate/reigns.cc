#include "cli/operate/reigns.h"

#include "mirror/admission.h"

namespace harbor {
namespace {

constexpr int kRandomStampBits = 20;
constexpr uint64_t kRandomStampMask = (uint64_t{1} << kRandomStampBits) - 1;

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

Reign Outranking(const Reign& known, Reign reign) {
  reign.era = std::max(reign.era, known.era + 1);
  if (reign.stamp <= known.stamp) {
    reign.stamp = (known.stamp | kRandomStampMask) + 1 + (reign.stamp & kRandomStampMask);
  }
  return reign;
}

Reign NextReign(std::span<const LogDescription> logs) {
  const Reign latest = LatestReign(logs);
  // Any order of two promotions that do not know of each other is safe. The operator means the
  // later one to stand. The clock of the command's own machine is checked by nothing.
  const uint64_t stamp = Reign::kOrderedStamp |
                         static_cast<uint64_t>(logs.front().date_ms) << kRandomStampBits |
                         (Random() & kRandomStampMask);
  return Outranking(latest, {latest.founder, LatestEra(logs) + 1, stamp});
}

void BeginReign(Settings& settings, Reign reign) {
  if (settings.TakesWrites()) return;
  if (!reign.IsForeignTo(settings.followed)) reign = Outranking(settings.followed, reign);
  reign.era = std::max(reign.era, settings.era + 1);
  settings.role = Role::kPrimary;
  settings.era = reign.era;
  settings.followed = reign;
  settings.unseen.clear();
}

}  // namespace harbor
