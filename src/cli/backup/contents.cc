#include "cli/backup/contents.h"

#include <ranges>

namespace harbor {
namespace {

// Logs that lose their source together end within a heartbeat and their lag of each other.
constexpr int64_t kTogetherMs = 60'000;
// Several agents may have seen different stops. Those lie further apart than this.
constexpr int64_t kSurelyTogetherMs = 2000;

auto ProgressOf(const Chain& chain) {
  return std::tuple(chain.IsWhole(), RankOfEnd(chain), chain.base.next_row.empty(),
                    BytesView(chain.base.next_row), chain.stage, chain.is_still);
}

Task<> ReadPrunings(ObjectStore& store, BackupContents& contents) {
  for (const auto& [name, size] : co_await store.List(kPruningFolder)) {
    if (!IsHorizonsName(name)) continue;
    const Bytes packed = UnwrapRecord(name, co_await ReadObject(store, name));
    for (const auto& [log, stamp] : UnpackWhole<Horizons>(name, packed)) {
      contents.horizons[log] = std::max(contents.horizons[log], stamp);
    }
    contents.prunings.push_back(name);
  }
}

// A chain of the same reign may have entries that its site lost. It then ends at a later position
// than another, but at an earlier time. Mere dates show that only of one that has ended.
bool IsBehind(const Chain& newer, const Chain& older) {
  if (newer.Outranks(older) || older.Outranks(newer)) return older.Outranks(newer);
  const bool are_timed = newer.dating && older.dating;
  if (are_timed && older.EndsBefore(newer)) return false;
  const bool may_be_lost = older.stage == Chain::Stage::kEnded;
  return (newer.end.position < older.end.position || (are_timed && newer.EndsBefore(older))) &&
         !(may_be_lost && newer.end_date_ms > older.end_date_ms);
}

}  // namespace

std::string BackupContents::WhyNotRestorable() const {
  for (uint32_t log = 0; log < source.value().logs; ++log) {
    if (Furthest(LogId{log}) != nullptr) continue;
    return fmt::format(
        "the backup is incomplete: log {} has no whole base; let `harbor backup run` finish", log);
  }
  return "the backup is incomplete: its logs have no moment in common; run `harbor backup run` "
         "again, or restore with --ends";
}

std::optional<DateSpan> BackupContents::Ends() const {
  DateSpan ends{INT64_MAX, INT64_MIN};
  for (uint32_t log = 0; log < source.value().logs; ++log) {
    const Chain* chain = Furthest(LogId{log});
    if (chain == nullptr) return std::nullopt;
    ends = {std::min(ends.from_ms, chain->end_date_ms),
            std::max(ends.through_ms, chain->end_date_ms)};
  }
  return ends;
}

bool BackupContents::HasStopped() const {
  const std::optional<DateSpan> ends = Ends();
  return ends &&
         ends->through_ms - ends->from_ms <= (has_one_witness ? kTogetherMs : kSurelyTogetherMs) &&
         StandStill(chains);
}

const Chain* BackupContents::Furthest(LogId log) const {
  return chains.contains(log) ? FurthestOf(chains.at(log)) : nullptr;
}

Reign BackupContents::LatestReign() const {
  Reign latest{source.value().founder};
  for (const auto& own : std::views::values(chains)) {
    const Chain* chain = FurthestOf(own);
    if (chain != nullptr && chain->reign.Supersedes(latest)) latest = chain->reign;
  }
  return latest;
}

const Chain* FurthestOf(const std::map<RoundId, Chain>& chains) {
  const Chain* best = nullptr;
  for (const Chain& chain : std::views::values(chains)) {
    if (chain.IsWhole() && (best == nullptr || !IsBehind(chain, *best))) best = &chain;
  }
  return best;
}

bool StandStill(const Chains& chains) {
  return std::ranges::all_of(std::views::values(chains), [](const auto& own) {
    const Chain* chain = FurthestOf(own);
    return chain != nullptr && chain->is_still && chain->stage != Chain::Stage::kEnded;
  });
}

bool PrunedRounds::Has(const RoundId& round) {
  const auto [known, is_new] = least_.try_emplace(round.logs, UINT64_MAX);
  for (uint32_t log = round.logs.first; is_new && log <= round.logs.last; ++log) {
    const auto horizon = horizons_.find(LogId{log});
    known->second = std::min(known->second, horizon == horizons_.end() ? 0 : horizon->second);
  }
  return round.logs.first <= round.logs.last && round.stamp < known->second;
}

void MergeChains(Chains& into, const Chains& from, LogRange only) {
  for (const auto& [log, chains] : from) {
    if (!only.Has(log)) continue;
    for (const auto& [began, chain] : chains) {
      Chain& known = into[log].try_emplace(began, chain).first->second;
      if (ProgressOf(chain) > ProgressOf(known)) known = chain;
    }
  }
}

void Demote(Chains& chains, const std::set<uint64_t>& renounced) {
  for (auto& own : std::views::values(chains)) {
    for (Chain& chain : std::views::values(own)) {
      if (!renounced.contains(chain.reign.stamp)) continue;
      chain.reign = {chain.reign.founder};
      chain.stage = Chain::Stage::kEnded;
    }
  }
}

void DropPruned(Chains& chains, const Horizons& horizons) {
  for (auto& [log, own] : chains) {
    if (horizons.contains(log)) own.erase(own.begin(), own.lower_bound({horizons.at(log)}));
  }
}

Task<Bytes> ReadObject(ObjectStore& store, std::string name, std::optional<ObjectRange> range) {
  Result<Bytes> object = co_await Try(store.Get(name, range));
  if (object.Is(Fault::kNotFound)) FailAsDamaged(name, "is missing");
  co_return std::move(*object);
}

Task<BackupManifest> ReadManifest(ObjectStore& store, RoundId round) {
  const std::string name = ManifestName(round);
  Bytes object = co_await ReadObject(store, name);
  BackupManifest manifest = co_await Blocking([name, object = std::move(object)] {
    return UnpackWhole<BackupManifest>(name, UnwrapRecord(name, object));
  });
  const auto is_own = [&round](LogId log) { return round.logs.Has(log); };
  if (manifest.round != round || round.logs.last >= manifest.source.logs ||
      !std::ranges::all_of(std::views::keys(manifest.chains), is_own)) {
    FailAsDamaged(name, "holds another manifest");
  }
  co_return manifest;
}

Task<BackupManifest> ReadManifestOf(ObjectStore& store, const BackupContents& contents,
                                    RoundId round) {
  BackupManifest manifest = co_await ReadManifest(store, round);
  if (contents.source && !contents.source->IsSameHistory(manifest.source)) {
    FailAsDamaged(ManifestName(round), "is of another cluster's data than the later manifests");
  }
  Demote(manifest.chains, contents.renounced);
  co_return manifest;
}

void NoteCovered(std::map<uint64_t, uint64_t>& covered, const BackupManifest& manifest) {
  covered[manifest.round.run] = std::max(covered[manifest.round.run], manifest.round.stamp);
  for (const auto& [run, stamp] : manifest.covers) {
    covered[run] = std::max(covered[run], stamp);
  }
}

Task<> ReadChainsThrough(ObjectStore& store, RoundId last, BackupContents& contents) {
  std::map<uint64_t, uint64_t> covered;
  for (const RoundId& round : contents.rounds | std::views::reverse) {
    if (round > last || round.stamp <= covered[round.run]) continue;
    const BackupManifest manifest = co_await ReadManifestOf(store, contents, round);
    if (!contents.source) contents.source = manifest.source;
    contents.has_one_witness = contents.chains.empty() && round.logs.size() == manifest.source.logs;
    MergeChains(contents.chains, manifest.chains, round.logs);
    NoteCovered(covered, manifest);
  }
  DropPruned(contents.chains, contents.horizons);
}

Task<BackupContents> ReadContents(ObjectStore& store) {
  BackupIndex index = co_await ReadIndex(store);
  BackupContents contents{.widenings = std::move(index.widenings),
                          .checked = std::move(index.checked),
                          .whole = std::move(index.whole),
                          .floor_rounds = std::move(index.floor_rounds),
                          .rights = std::move(index.rights),
                          .broken = std::move(index.broken),
                          .renounced = std::move(index.renounced)};
  for (const RoundId& round : std::views::keys(index.sealed)) {
    contents.rounds.insert(round);
  }
  for (const auto& [name, size] : co_await store.List(kManifestFolder)) {
    const std::optional<RoundId> round = RoundOf(name);
    if (round && (name == ManifestName(*round) || name == SealName(*round))) {
      contents.rounds.insert(*round);
    }
  }
  co_await ReadPrunings(store, contents);
  PrunedRounds pruned(contents.horizons);
  std::erase_if(contents.rounds, std::bind_front(&PrunedRounds::Has, &pruned));
  co_await ReadChainsThrough(store, {UINT64_MAX}, contents);
  co_return contents;
}

Task<BackupContents> ReadExistingContents(ObjectStore& store) {
  BackupContents contents = co_await ReadContents(store);
  if (!contents.source) Fail(Fault::kNotFound, "there is no backup at {}", store.url());
  co_return contents;
}

}  // namespace harbor
