#include "cli/backup/loss_finder.h"

#include <ranges>

#include "cli/backup/until_failure.h"

namespace harbor {
namespace {

constexpr size_t kManifestsAtOnce = 16;

}  // namespace

Task<LossFinder::Losses> LossFinder::Find(Chains chains) {
  std::set<RoundId> needed;
  for (auto& own : std::views::values(chains)) {
    std::erase_if(own, [](const auto& one) { return one.second.stage == Chain::Stage::kEnded; });
    for (const Chain& chain : std::views::values(own)) {
      needed.insert({chain.began, chain.latest});
    }
  }
  Losses losses;
  if (needed.empty()) co_return losses;
  const LogRange logs{Raw(chains.begin()->first), Raw(chains.rbegin()->first)};
  for (std::set<RoundId> suspects = co_await FindSuspects(needed, logs); !suspects.empty();) {
    const std::vector<RoundId> rounds(suspects.begin(), suspects.end());
    suspects.clear();
    const auto examine = [&](size_t i) { return Examine(rounds[i], chains, suspects, losses); };
    co_await ForEachUntilFailure(rounds.size(), kManifestsAtOnce, examine, [](size_t) {});
  }
  listed_.clear();
  co_return losses;
}

Task<std::set<RoundId>> LossFinder::FindSuspects(const std::set<RoundId>& needed, LogRange logs) {
  sums_.merge((co_await ReadIndex(store_)).sealed);
  sums_.erase(sums_.begin(), sums_.lower_bound(*needed.begin()));
  listed_ = co_await store_.List(kManifestFolder);
  listed_.merge(co_await store_.List(kPackFolder));

  std::set<RoundId> rounds = needed;
  std::ranges::copy(std::views::keys(sums_), std::inserter(rounds, rounds.end()));
  std::map<RoundId, uint64_t> bytes;
  std::set<uint64_t> stamps;
  for (const auto& [name, size] : listed_) {
    const std::optional<RoundId> round = RoundOf(name);
    if (!round || *round < *needed.begin()) continue;
    bytes[*round] += size;
    if (name != ManifestName(*round)) continue;
    rounds.insert(*round);
    stamps.insert(round->stamp);
  }
  std::erase_if(rounds, [&](const RoundId& round) {
    if (!round.logs.Overlaps(logs)) return true;
    const auto sum = sums_.find(round);
    return sum != sums_.end() && bytes[round] > 0 && sum->second.bytes == bytes[round] &&
           std::ranges::all_of(sum->second.previous_stamps, [&](uint64_t stamp) {
             return stamp < needed.begin()->stamp || stamps.contains(stamp);
           });
  });
  co_return rounds;
}

Task<> LossFinder::Examine(RoundId round, const Chains& chains, std::set<RoundId>& suspects,
                           Losses& losses) {
  Result<BackupManifest> manifest = co_await Try(ReadManifest(store_, round));
  if (!manifest.Is(Fault::kCorrupt))
    sums_.try_emplace(round, SumOf(*manifest, listed_[ManifestName(round)]));
  for (const auto& [log, own] : chains) {
    for (const auto& [began, chain] : own) {
      if (!round.logs.Has(log) || round < began || round > chain.latest) continue;
      if (!manifest.ok()) {
        losses.try_emplace({log, began}, manifest.error().what());
        continue;
      }
      const ChainLink& link = manifest->links[{log, began}];
      if (link.previous && link.previous < round &&
          !listed_.contains(ManifestName(*link.previous))) {
        suspects.insert(*link.previous);
      }
      for (const PartPlace& part : link.parts) {
        if (losses.contains({log, began}) || co_await IsStored(round, part)) continue;
        losses[{log, began}] = fmt::format("the backup is damaged: {} is missing or cut short",
                                           PackName(round, part.pack));
      }
    }
  }
}

// A listing may leave out what is there.
Task<bool> LossFinder::IsStored(const RoundId& round, const PartPlace& part) {
  const std::string name = PackName(round, part.pack);
  const uint64_t end = part.offset + part.size;
  if (listed_[name] >= end) co_return true;
  Result<Bytes> last_byte = co_await Try(store_.Get(name, ObjectRange{end - 1, 1}));
  co_return !last_byte.Is(Fault::kNotFound) && !last_byte->empty();
}

}  // namespace harbor
