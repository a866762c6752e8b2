#include "cli/backup/contents.h"

#include <ranges>

namespace harbor {
namespace {

// Logs that lose their source together end within a heartbeat and their lag of each other.
constexpr int64_t kTogetherMs = 60'000;

auto ProgressOf(const Chain& chain) {
  return std::tuple(chain.reign.Rank(), chain.end.position, chain.base.next_row.empty(),
                    BytesView(chain.base.next_row), chain.stage, chain.is_still);
}

// The union of their spans, in order.
std::vector<DateSpan> SpansOf(const std::map<RoundId, Chain>& chains) {
  std::vector<DateSpan> spans;
  for (const auto& [began, chain] : chains) {
    if (const std::optional<DateSpan> span = chain.Span()) spans.push_back(*span);
  }
  std::ranges::sort(spans, {}, &DateSpan::from_ms);
  std::vector<DateSpan> joined;
  for (const DateSpan& span : spans) {
    if (joined.empty() || joined.back().through_ms < span.from_ms) joined.push_back(span);
    joined.back().through_ms = std::max(joined.back().through_ms, span.through_ms);
  }
  return joined;
}

std::vector<DateSpan> Common(std::span<const DateSpan> some, std::span<const DateSpan> others) {
  std::vector<DateSpan> common;
  for (const DateSpan& one : some) {
    for (const DateSpan& other : others) {
      const DateSpan both{std::max(one.from_ms, other.from_ms),
                          std::min(one.through_ms, other.through_ms)};
      if (both.from_ms <= both.through_ms) common.push_back(both);
    }
  }
  return common;
}

Task<> ReadPrunings(ObjectStore& store, BackupContents& contents) {
  for (const auto& [name, size] : co_await store.List(kPruningFolder)) {
    if (!name.ends_with(".horizons")) continue;
    const Bytes packed = UnwrapRecord(name, co_await ReadObject(store, name));
    for (const auto& [log, stamp] : UnpackWhole<Horizons>(name, packed)) {
      contents.horizons[log] = std::max(contents.horizons[log], stamp);
    }
    contents.prunings.push_back(name);
  }
}

}  // namespace

std::vector<DateSpan> BackupContents::Restorable() const {
  if (!source || chains.size() < source->logs) return {};
  std::vector<DateSpan> common = {{INT64_MIN, INT64_MAX}};
  for (const auto& [log, own] : chains) {
    common = Common(common, SpansOf(own));
  }
  return common;
}

std::optional<DateSpan> BackupContents::Latest() const {
  std::vector<DateSpan> spans = Restorable();
  if (spans.empty()) return std::nullopt;
  const WallMs end_ms = Ends().value().from_ms - Chain::kMarginMs;
  std::erase_if(spans, [end_ms](const DateSpan& span) { return span.from_ms > end_ms; });
  if (spans.empty()) return std::nullopt;
  return DateSpan{spans.back().from_ms, std::min(spans.back().through_ms, end_ms)};
}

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

bool BackupContents::StandsStill() const {
  const auto is_still = [this](LogId log) { return Furthest(log)->is_still; };
  return Ends() && std::ranges::all_of(std::views::keys(chains), is_still);
}

bool BackupContents::HasStopped() const {
  const std::optional<DateSpan> ends = Ends();
  return ends && ends->through_ms - ends->from_ms <= kTogetherMs && StandsStill();
}

const Chain* BackupContents::Furthest(LogId log) const {
  if (!chains.contains(log)) return nullptr;
  const Chain* best = nullptr;
  for (const auto& [began, chain] : chains.at(log)) {
    if (!chain.IsWhole()) continue;
    // An ended chain may be a fork that was given up, whatever its dates.
    const bool yields = best == nullptr || best->stage == Chain::Stage::kEnded;
    if (yields || chain.end_date_ms >= best->end_date_ms) best = &chain;
  }
  return best;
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
  if (manifest.round != round) FailAsDamaged(name, "holds another manifest");
  co_return manifest;
}

Task<BackupContents> ReadContents(ObjectStore& store) {
  BackupContents contents;
  for (const auto& [name, size] : co_await store.List(kManifestFolder)) {
    const std::optional<RoundId> round = RoundOf(name);
    if (round && (name == ManifestName(*round) || name == SealName(*round))) {
      contents.rounds.insert(*round);
    }
  }
  std::map<uint64_t, uint64_t> covered;
  for (const RoundId& round : contents.rounds | std::views::reverse) {
    if (round.stamp <= covered[round.run]) continue;
    BackupManifest manifest = co_await ReadManifest(store, round);
    if (!contents.source) contents.source = manifest.source;
    if (!contents.source->IsSameHistory(manifest.source)) {
      FailAsDamaged(ManifestName(round), "is of another cluster's data than the later manifests");
    }
    MergeChains(contents.chains, manifest.chains, round.logs);
    manifest.covers[round.run] = round.stamp;
    for (const auto& [run, stamp] : manifest.covers) {
      covered[run] = std::max(covered[run], stamp);
    }
  }
  co_await ReadPrunings(store, contents);
  DropPruned(contents.chains, contents.horizons);
  co_return contents;
}

Task<BackupContents> ReadExistingContents(ObjectStore& store) {
  BackupContents contents = co_await ReadContents(store);
  if (!contents.source) Fail(Fault::kNotFound, "there is no backup at {}", store.url());
  co_return contents;
}

}  // namespace harbor
