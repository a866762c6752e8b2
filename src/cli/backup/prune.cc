#include "cli/backup/prune.h"

#include "cli/backup/check.h"
#include "cli/backup/until_failure.h"

namespace harbor {
namespace {

constexpr size_t kDeletesAtOnce = 32;

// The newest chain that gives all that those before it give of the kept times, or null.
const Chain* OldestNeeded(const std::map<RoundId, Chain>& chains, DateSpan kept) {
  const Chain* found = nullptr;
  WallMs reached_ms = INT64_MIN;
  for (const auto& [began, chain] : chains) {
    const std::optional<DateSpan> span = chain.Span();
    if (!span) continue;
    const bool takes_over = reached_ms < kept.from_ms || reached_ms <= span->through_ms;
    if (span->from_ms <= kept.from_ms && takes_over) found = &chain;
    // Wrong clocks may have dated an ended one far ahead.
    const WallMs most_ms = chain.stage == Chain::Stage::kEnded ? kept.through_ms : INT64_MAX;
    reached_ms = std::max(reached_ms, std::min(span->through_ms, most_ms));
  }
  return found;
}

Task<ObjectStore::Sizes> ListUnused(ObjectStore& store, const Horizons& horizons) {
  std::map<LogRange, uint64_t> least;
  const auto is_unused = [&](const RoundId& round) {
    const auto [known, is_new] = least.try_emplace(round.logs, UINT64_MAX);
    for (uint32_t log = round.logs.first; is_new && log <= round.logs.last; ++log) {
      const auto horizon = horizons.find(LogId{log});
      known->second = std::min(known->second, horizon == horizons.end() ? 0 : horizon->second);
    }
    return round.logs.first <= round.logs.last && round.stamp < known->second;
  };
  ObjectStore::Sizes objects = co_await store.List(kPackFolder);
  objects.merge(co_await store.List(kManifestFolder));
  std::erase_if(objects, [&](const auto& object) {
    const std::optional<RoundId> round = RoundOf(object.first);
    return !round || !is_unused(*round);
  });
  co_return objects;
}

Task<> DeleteAll(ObjectStore& store, std::vector<std::string> names, Transfer& progress) {
  const auto remove = [&](size_t i) { return store.Delete(names[i]); };
  co_await ForEachUntilFailure(names.size(), kDeletesAtOnce, remove,
                               progress.Count("objects", names.size()));
}

}  // namespace

Task<Pruning> PruneBackup(ObjectStore& store, Duration keep, bool dry_run, Transfer& progress) {
  BackupContents contents = co_await ReadExistingContents(store);
  const std::optional<DateSpan> latest = contents.Latest();
  if (!latest) throw Error(Fault::kRefused, contents.WhyNotRestorable());
  // Neither clock can shorten what is kept by being ahead.
  const WallMs cutoff_ms = std::min(latest->through_ms, WallNow()) - keep / 1ms;

  Pruning pruning;
  std::vector<Trail> heirs;
  for (const auto& [log, chains] : contents.chains) {
    const Chain* heir = OldestNeeded(chains, {cutoff_ms, latest->through_ms});
    if (heir == nullptr || heir->began == chains.begin()->first) continue;
    contents.horizons[log] = heir->began.stamp;
    pruning.chains += std::distance(chains.begin(), chains.lower_bound({heir->began.stamp}));
    heirs.push_back({log, *heir});
  }
  DropPruned(contents.chains, contents.horizons);
  pruning.restorable = contents.Restorable();
  HARBOR_CHECK(!pruning.restorable.empty());

  // A seal without its manifest would tell of damage.
  std::vector<std::string> seals;
  std::vector<std::string> rest;
  for (const auto& [name, size] : co_await ListUnused(store, contents.horizons)) {
    (name == SealName(RoundOf(name).value()) ? seals : rest).push_back(name);
    ++pruning.objects;
    pruning.bytes += size;
  }
  if (dry_run) co_return pruning;

  if (!heirs.empty()) {
    heirs = co_await FollowTrails(store, contents, std::move(heirs), progress);
    const std::set<std::string> damage = co_await FindDamage(store, heirs, progress);
    if (!damage.empty()) Fail(Fault::kCorrupt, "nothing was pruned, since {}", *damage.begin());
    co_await store.Put(fmt::format("{}/{:016x}.horizons", kPruningFolder, Random()),
                       WrapRecord(Pack(contents.horizons)));
  }
  co_await DeleteAll(store, std::move(seals), progress);
  co_await DeleteAll(store, std::move(rest), progress);
  if (!heirs.empty()) co_await DeleteAll(store, std::move(contents.prunings), progress);
  co_return pruning;
}

}  // namespace harbor
