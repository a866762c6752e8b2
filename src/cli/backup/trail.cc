#include "cli/backup/trail.h"

#include <ranges>

#include "cli/backup/promotions.h"
#include "cli/objects/sha256.h"
#include "core/runtime/for_each.h"
#include "log/format/date_cuts.h"

namespace harbor {
namespace {

constexpr size_t kManifestsAtOnce = 16;

template <class T>
Task<T> ReadPart(ObjectStore& store, StoredPart part) {
  Bytes bytes =
      co_await ReadObject(store, part.object(), ObjectRange{part.place.offset, part.place.size});
  if (bytes.size() < part.place.size) FailAsDamaged(part.object(), "is cut short");
  co_return co_await Blocking([part, bytes = std::move(bytes)] {
    if (Sha256(bytes) != part.place.sha256) FailAsDamaged(part.object(), "fails its checksum");
    return UnpackWhole<T>(part.object(), bytes);
  });
}

// Links lead back one round at a time, so the listed rounds before this one are read with it.
std::vector<RoundId> WithLikelyNext(const RoundId& round, const std::set<RoundId>& listed,
                                    LogRange logs, const RoundId& oldest) {
  std::vector<RoundId> rounds = {round};
  for (auto next = std::make_reverse_iterator(listed.lower_bound(round));
       next != listed.rend() && *next >= oldest && rounds.size() < kManifestsAtOnce; ++next) {
    if (next->logs.Overlaps(logs)) rounds.push_back(*next);
  }
  return rounds;
}

// Yields the round before. The trail's lists are backwards until it is finished.
std::optional<RoundId> Prepend(Trail& trail, const BackupManifest& manifest) {
  const RoundId& round = manifest.round;
  const auto found = manifest.links.find({trail.log, trail.chain.began});
  const auto own = manifest.chains.find(trail.log);
  if (found == manifest.links.end() || found->second.previous >= round ||
      own == manifest.chains.end() || !own->second.contains(trail.chain.began)) {
    FailAsDamaged(ManifestName(round), "lacks a link of a chain");
  }
  const ChainLink& link = found->second;
  const FormatLevel level = own->second.at(trail.chain.began).level;
  for (const PartPlace& place : link.parts | std::views::reverse) {
    (place.last.position == 0 ? trail.rows : trail.entries).push_back({round, place, level});
  }
  trail.history.terms.insert(trail.history.terms.end(), link.terms.rbegin(), link.terms.rend());
  return link.previous;
}

// Keeps the damage that `step` meets.
void NoteDamage(std::optional<Error>& damage, const std::function<void()>& step) {
  try {
    step();
  } catch (const Error& error) {
    if (error.fault() != Fault::kCorrupt) throw;
    damage = error;
  }
}

void Finish(Trail& trail) {
  std::ranges::reverse(trail.rows);
  std::ranges::reverse(trail.entries);
  std::ranges::reverse(trail.history.terms);
  const Position last = trail.Before(trail.entries.size()).position;
  if (trail.rows.empty() || LogPoint{last, trail.history.IdAt(last)} != trail.chain.end) {
    FailAsDamaged(ManifestName(trail.chain.latest), "ends a chain that does not add up");
  }
  const auto [start, start_ms] = trail.chain.base.start;
  const WritingTime of_start = WritingTime::Of(trail.history.TimesAt(start), start_ms);
  Chain dated{.base = trail.chain.base,
              .end = {start},
              .end_date_ms = trail.chain.base.ready_date_ms,
              .dating = ChainDating{start_ms, {}, of_start}};
  for (const StoredPart& part : trail.entries) {
    if (part.place.last.position <= dated.end.position) {
      FailAsDamaged(ManifestName(part.round), "lacks a link of a chain");
    }
    dated.Reach(trail.history.TimesAt(part.place.last.position), part.place.last);
  }
  trail.chain.dating = std::move(dated.dating);
}

}  // namespace

std::vector<Trail> TrailsOf(const Chains& chains, LogRange logs) {
  std::vector<Trail> trails;
  for (const auto& [log, own] : chains) {
    for (const Chain& chain : std::views::values(own)) {
      if (logs.Has(log)) trails.push_back({log, chain});
    }
  }
  return trails;
}

Task<std::vector<Result<Trail>>> FollowEach(ObjectStore& store, const BackupContents& contents,
                                            std::vector<Trail> trails, Transfer& progress) {
  std::map<RoundId, std::vector<size_t>> waiting;
  std::vector<std::optional<Error>> damage(trails.size());
  RoundSources sources;
  LogRange logs{UINT32_MAX, 0};
  RoundId oldest{UINT64_MAX};
  for (size_t i = 0; i < trails.size(); ++i) {
    waiting[trails[i].chain.latest].push_back(i);
    logs = {std::min(logs.first, Raw(trails[i].log)), std::max(logs.last, Raw(trails[i].log))};
    oldest = std::min(oldest, trails[i].chain.began);
  }
  const auto count = progress.Count("manifests", contents.rounds.size());
  for (size_t done = 0; !waiting.empty(); count(done)) {
    const auto rounds = WithLikelyNext(waiting.rbegin()->first, contents.rounds, logs, oldest);
    const auto read = [&](size_t i) { return ReadManifest(store, rounds[i]); };
    auto manifests = co_await ForEach<BackupManifest>(rounds.size(), rounds.size(), read);
    for (size_t i = 0; i < rounds.size(); ++i, ++done) {
      const auto here = waiting.extract(rounds[i]);
      if (!here) continue;
      if (manifests[i].ok()) sources.Note(*manifests[i]);
      for (const size_t own : here.mapped()) {
        NoteDamage(damage[own], [&] {
          if (auto previous = Prepend(trails[own], *manifests[i]))
            waiting[*previous].push_back(own);
        });
      }
    }
  }
  std::vector<Result<Trail>> followed;
  for (size_t i = 0; i < trails.size(); ++i) {
    if (!damage[i]) NoteDamage(damage[i], [&] { Finish(trails[i]); });
    if (damage[i]) {
      followed.emplace_back(*damage[i]);
      continue;
    }
    trails[i].source = sources.at(trails[i].chain.latest);
    JudgePromotions(trails[i], contents, sources);
    followed.emplace_back(std::move(trails[i]));
  }
  co_return followed;
}

Task<std::vector<Trail>> FollowTrails(ObjectStore& store, const BackupContents& contents,
                                      std::vector<Trail> trails, Transfer& progress) {
  std::vector<Trail> followed;
  for (Result<Trail>& trail : co_await FollowEach(store, contents, std::move(trails), progress)) {
    followed.push_back(std::move(*trail));
  }
  co_return followed;
}

Task<std::vector<Trail>> FollowFurthest(ObjectStore& store, const BackupContents& contents,
                                        Transfer& progress) {
  std::vector<Trail> trails;
  for (const LogId log : std::views::keys(contents.chains)) {
    trails.push_back({log, *contents.Furthest(log)});
  }
  return FollowTrails(store, contents, std::move(trails), progress);
}

void FailAsLackingTime() {
  Fail(Fault::kNotFound,
       "the backup does not have that time; `harbor backup list` shows its reach");
}

Task<LogCut> CutTrail(ObjectStore& store, const Trail& trail, LogMoment moment) {
  const auto last_ms = [](const StoredPart& part) { return part.place.last.time_ms; };
  const auto part = std::ranges::upper_bound(trail.entries, moment.time_ms, {}, last_ms);
  Applied kept = trail.Before(part - trail.entries.begin());
  if (part == trail.entries.end() || kept.time_ms > moment.time_ms) FailAsLackingTime();
  for (Chunk& chunk : co_await ReadChunksOf(store, *part)) {
    if (chunk.last_time_ms <= moment.time_ms) {
      kept = {chunk.last, chunk.last_time_ms};
      continue;
    }
    const RunPtr run = RunOf(std::move(chunk));
    const auto cut = CutInRun(trail.history, trail.chain.end.position, *run, moment, kept);
    if (!cut) break;
    if (cut->point.position < trail.chain.base.ready.position) FailAsLackingTime();
    co_return *cut;
  }
  FailAsDamaged(part->object(), "holds other data than it should");
}

Task<BasePart> ReadRowsOf(ObjectStore& store, StoredPart part) {
  return ReadPart<BasePart>(store, std::move(part));
}

Task<std::vector<Chunk>> ReadChunksOf(ObjectStore& store, StoredPart part) {
  return ReadPart<std::vector<Chunk>>(store, std::move(part));
}

}  // namespace harbor
