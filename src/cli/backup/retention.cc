#include "cli/backup/retention.h"

#include <ranges>

namespace harbor {
namespace {

// Which of a log's entries are older than all that is to be kept.
class Cutoff {
 public:
  Cutoff(const FoundPoint& latest, LogId log, Duration keep)
      : time_ms_(latest.log_times_ms[Raw(log)] - keep / 1ms - Chain::kMarginMs),
        date_ms_(std::min(latest.point.date_ms, WallNow()) - keep / 1ms - Chain::kMarginMs),
        latest_date_ms_(latest.point.date_ms) {}

  // A date after the latest one is from clocks that have been set back since.
  bool HasPassed(WallMs time_ms, WallMs date_ms) const {
    return time_ms <= time_ms_ && (date_ms <= date_ms_ || date_ms > latest_date_ms_);
  }

 private:
  WallMs time_ms_;
  WallMs date_ms_;
  WallMs latest_date_ms_;
};

// For each log, the newest chain whose base is old enough, if there are chains before it.
std::vector<Trail> HeirsIn(const BackupContents& contents, const FoundPoint& latest,
                           Duration keep) {
  std::vector<Trail> heirs;
  for (const auto& [log, chains] : contents.chains) {
    const Cutoff cutoff(latest, log, keep);
    for (const auto& [began, chain] : chains | std::views::drop(1) | std::views::reverse) {
      if (began > latest.point.logs[Raw(log)].chain || !chain.IsWhole()) continue;
      if (!cutoff.HasPassed(chain.base.ready_ms, chain.base.ready_date_ms)) continue;
      heirs.push_back({log, chain});
      break;
    }
  }
  return heirs;
}

// Whether the heir has every state of the chain, from its own base on.
bool TakesOver(const Trail& heir, const Chain& chain) {
  return heir.Has(chain.end) && chain.end.position <= heir.exact_through &&
         heir.chain.base.filter.Covers(chain.base.filter);
}

// A chain whose last manifest is damaged has no times left, so it is as old as its base.
Task<WallMs> TimeOfEnd(ObjectStore& store, LogId log, const Chain& chain) {
  if (chain.dating) co_return chain.dating->end_ms;
  Result<BackupManifest> manifest = co_await Try(ReadManifest(store, chain.latest));
  if (manifest.Is(Fault::kCorrupt)) co_return chain.base.ready_ms;
  WallMs end_ms = chain.base.ready_ms;
  for (const PartPlace& part : manifest->links[{log, chain.began}].parts) {
    end_ms = std::max(end_ms, part.last.time_ms);
  }
  co_return end_ms;
}

Task<RoundId> OldestNeeded(ObjectStore& store, const std::map<RoundId, Chain>& chains,
                           const Trail& heir, Cutoff cutoff) {
  for (const auto& [began, chain] : chains) {
    if (began == heir.chain.began) break;
    if (!chain.IsWhole() || TakesOver(heir, chain)) continue;
    const WallMs end_ms = co_await TimeOfEnd(store, heir.log, chain);
    if (!cutoff.HasPassed(end_ms, chain.end_date_ms)) co_return began;
  }
  co_return heir.chain.began;
}

}  // namespace

Task<Horizons> PlanHorizons(ObjectStore& store, const BackupContents& contents,
                            const FoundPoint& latest, Duration keep, Transfer& progress) {
  Horizons horizons = contents.horizons;
  const std::vector<Trail> heirs =
      co_await FollowTrails(store, contents, HeirsIn(contents, latest, keep), progress);
  for (const Trail& heir : heirs) {
    const auto& chains = contents.chains.at(heir.log);
    const RoundId oldest = co_await OldestNeeded(store, chains, heir, {latest, heir.log, keep});
    if (oldest.stamp > chains.begin()->first.stamp) horizons[heir.log] = oldest.stamp;
  }
  co_return horizons;
}

}  // namespace harbor
