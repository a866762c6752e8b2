#include "cli/backup/prune.h"

#include "cli/backup/check.h"
#include "cli/backup/retention.h"
#include "cli/backup/until_failure.h"

namespace harbor {
namespace {

constexpr size_t kDeletesAtOnce = 32;

Task<ObjectStore::Sizes> ListUnused(ObjectStore& store, const Horizons& horizons) {
  PrunedRounds pruned(horizons);
  ObjectStore::Sizes objects = co_await store.List(kPackFolder);
  objects.merge(co_await store.List(kManifestFolder));
  objects.merge(co_await store.List(kIndexFolder));
  std::erase_if(objects, [&](const auto& object) {
    const std::optional<RoundId> round = RoundOf(object.first);
    return !round || !pruned.Has(*round);
  });
  co_return objects;
}

Task<> DeleteAll(ObjectStore& store, std::vector<std::string> names, Transfer& progress) {
  const auto remove = [&](size_t i) { return store.Delete(names[i]); };
  co_await ForEachUntilFailure(names.size(), kDeletesAtOnce, remove,
                               progress.Count("objects", names.size()));
}

// Reads back all that a restore may use. That also tells each chain's dates.
Task<> RequireRestorable(ObjectStore& store, BackupContents& contents, FoundPoint latest,
                         Transfer& progress) {
  std::vector<Trail> trails;
  AddEarlierAccounts(trails, contents, std::exchange(latest, {}));
  std::vector<Trail> whole = TrailsOf(contents.chains);
  std::erase_if(whole, [](const Trail& trail) { return !trail.chain.IsWhole(); });
  for (Trail& trail : co_await FollowTrails(store, contents, std::move(whole), progress)) {
    contents.chains.at(trail.log).at(trail.chain.began) = trail.chain;
    trails.push_back(std::move(trail));
  }
  const std::set<std::string> damage = co_await FindDamage(store, trails, progress);
  if (!damage.empty()) throw Error(Fault::kCorrupt, *damage.begin());
}

size_t CountOf(const Chains& chains) {
  size_t count = 0;
  for (const auto& [log, own] : chains) {
    count += own.size();
  }
  return count;
}

// Changes only `contents`, and yields how many chains that drops.
Task<size_t> DropOldChains(ObjectStore& store, BackupContents& contents, Duration keep,
                           bool dry_run, Transfer& progress) {
  FoundPoint latest = co_await FindRestorePoint(store, contents, {}, progress);
  contents.horizons = co_await PlanHorizons(store, contents, latest, keep, progress);
  const size_t before = CountOf(contents.chains);
  DropPruned(contents.chains, contents.horizons);
  const size_t dropped = before - CountOf(contents.chains);
  if (dropped > 0 && !dry_run) {
    co_await RequireRestorable(store, contents, std::move(latest), progress);
  }
  co_return dropped;
}

}  // namespace

Task<Pruning> PruneBackup(ObjectStore& store, Duration keep, bool dry_run, Transfer& progress) {
  BackupContents contents = co_await ReadExistingContents(store);
  Result<size_t> dropped = co_await Try(DropOldChains(store, contents, keep, dry_run, progress));
  if (dropped.Is(Fault::kNotFound)) throw Error(Fault::kRefused, dropped.error().what());
  if (dropped.Is(Fault::kCorrupt)) {
    Fail(Fault::kCorrupt, "nothing was pruned, since {}", dropped.error().what());
  }
  Pruning pruning{.chains = *dropped, .restorable = contents.Restorable()};

  // A seal without its manifest would tell of damage.
  std::vector<std::string> seals;
  std::vector<std::string> rest;
  for (const auto& [name, size] : co_await ListUnused(store, contents.horizons)) {
    (name.ends_with(".seal") ? seals : rest).push_back(name);
    ++pruning.objects;
    pruning.bytes += size;
  }
  if (dry_run) co_return pruning;

  if (pruning.chains > 0) {
    co_await store.PutEvenIfFull(HorizonsName(Random()), WrapRecord(Pack(contents.horizons)));
  }
  co_await DeleteAll(store, std::move(seals), progress);
  co_await DeleteAll(store, std::move(rest), progress);
  if (pruning.chains > 0) co_await DeleteAll(store, std::move(contents.prunings), progress);
  co_return pruning;
}

}  // namespace harbor
