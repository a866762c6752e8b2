#include "cli/backup/check.h"

#include "cli/backup/until_failure.h"

namespace harbor {
namespace {

constexpr size_t kPartsAtOnce = 32;

bool IsSound(const BasePart& part, WallMs start_ms) {
  RowTally tally;
  for (const auto& [key, value] : Unpack<Rows>(Decompress(part.rows))) {
    ParseRow(key, value);
    tally.Add(key, value, start_ms);
  }
  return tally == part.tally;
}

bool IsSound(std::span<const Chunk> chunks, Position after, Position last) {
  for (const Chunk& chunk : chunks) {
    if (chunk.first != after + 1) return false;
    after = CheckedRunOf(chunk)->last;
  }
  return after == last;
}

// `index` counts the rows' parts, and then the entries'.
Task<> CheckPart(ObjectStore& store, const Trail& trail, size_t index, Transfer& progress) {
  const bool has_rows = index < trail.rows.size();
  const StoredPart& part = has_rows ? trail.rows[index] : trail.entries[index - trail.rows.size()];
  std::function<bool()> is_sound;
  if (has_rows) {
    is_sound = [rows = co_await ReadRowsOf(store, part),
                start_ms = trail.chain.base.start.time_ms] { return IsSound(rows, start_ms); };
  } else {
    is_sound = [chunks = co_await ReadChunksOf(store, part), last = part.place.last.position,
                after = trail.Before(index - trail.rows.size()).position] {
      return IsSound(chunks, after, last);
    };
  }
  Result<bool> verdict = co_await Try(Blocking(std::move(is_sound)));
  if (!verdict.ok() || !*verdict) FailAsDamaged(part.object(), "holds other data than it should");
  progress.bytes += part.place.size;
}

Task<> NoteDamage(Task<> check, std::set<std::string>& damage) {
  Result<> checked = co_await Try(std::move(check));
  if (checked.Is(Fault::kCorrupt)) {
    damage.insert(checked.error().what());
  } else {
    *checked;
  }
}

Task<> CheckManifest(ObjectStore& store, const BackupContents& contents, RoundId round) {
  co_await ReadManifestOf(store, contents, round);
}

// A restore may read those that no trail leads through, too.
Task<> CheckOtherManifests(ObjectStore& store, const BackupContents& contents,
                           std::span<const Trail> trails, LogRange logs,
                           std::set<std::string>& damage, Transfer& progress) {
  std::set<RoundId> unread = contents.rounds;
  std::erase_if(unread, [logs](const RoundId& round) { return !round.logs.Overlaps(logs); });
  const auto note = [&unread](const StoredPart& part) { unread.erase(part.round); };
  for (const Trail& trail : trails) {
    std::ranges::for_each(trail.rows, note);
    std::ranges::for_each(trail.entries, note);
  }
  const std::vector<RoundId> rounds(unread.begin(), unread.end());
  const auto check = [&](size_t i) {
    return NoteDamage(CheckManifest(store, contents, rounds[i]), damage);
  };
  co_await ForEachUntilFailure(rounds.size(), kPartsAtOnce, check,
                               progress.Count("manifests", rounds.size()));
}

}  // namespace

Task<std::set<std::string>> FindDamage(ObjectStore& store, std::span<const Trail> trails,
                                       Transfer& progress) {
  std::vector<std::pair<const Trail*, size_t>> parts;
  for (const Trail& trail : trails) {
    for (size_t index = 0; index < trail.rows.size() + trail.entries.size(); ++index) {
      parts.emplace_back(&trail, index);
    }
  }
  std::set<std::string> damage;
  const auto check = [&](size_t i) {
    return NoteDamage(CheckPart(store, *parts[i].first, parts[i].second, progress), damage);
  };
  co_await ForEachUntilFailure(parts.size(), kPartsAtOnce, check,
                               progress.Count("parts", parts.size()));
  co_return damage;
}

void AddEarlierAccounts(std::vector<Trail>& trails, const BackupContents& contents,
                        FoundPoint latest) {
  for (Trail& trail : latest.trails) {
    const auto& chains = contents.chains.at(trail.log);
    const auto known = chains.find(trail.chain.began);
    if (known != chains.end() && known->second.latest == trail.chain.latest) continue;
    trails.push_back(std::move(trail));
  }
}

Task<std::set<std::string>> VerifyBackup(ObjectStore& store, const BackupContents& contents,
                                         LogRange logs, Transfer& progress) {
  std::set<std::string> damage;
  std::vector<Trail> trails;
  if (logs.size() == contents.source.value().logs) {
    Result<FoundPoint> latest = co_await Try(FindRestorePoint(store, contents, {}, progress));
    if (latest.Is(Fault::kCorrupt)) {
      damage.insert(latest.error().what());
    } else if (!latest.Is(Fault::kNotFound)) {
      if (const auto doubt = latest->Doubt()) damage.insert(*doubt);
      AddEarlierAccounts(trails, contents, std::move(*latest));
    }
  }
  std::ranges::move(
      co_await FollowTrails(store, contents, TrailsOf(contents.chains, logs), progress),
      std::back_inserter(trails));
  damage.merge(co_await FindDamage(store, trails, progress));
  co_await CheckOtherManifests(store, contents, trails, logs, damage, progress);
  co_return damage;
}

}  // namespace harbor
