#include "cli/backup/forks.h"

#include <ranges>

namespace harbor {
namespace {

// The log's whole chains of its latest reign.
std::vector<Trail> RivalsIn(const BackupContents& contents, LogId log) {
  std::vector<Trail> rivals;
  const Reign reign = contents.Furthest(log)->reign;
  for (const Chain& chain : std::views::values(contents.chains.at(log))) {
    if (chain.IsWhole() && chain.reign == reign) rivals.push_back({log, chain});
  }
  return rivals;
}

bool MayHaveUndatedForks(std::span<const Trail> rivals) {
  const auto ends_in_other_term = [&](const Trail& one) {
    return one.chain.end.term != rivals[0].chain.end.term;
  };
  return std::ranges::any_of(rivals, [](const Trail& one) { return !one.chain.dating; }) &&
         std::ranges::any_of(rivals, ends_in_other_term);
}

// A log forgets its oldest terms, so the trail may say nothing of a chain from long before it.
bool IsPassedBy(const Chain& chain, const Trail& trail) {
  if (trail.history.At(chain.end.position) == nullptr) return chain.began < trail.chain.began;
  return trail.Has(chain.end);
}

// The rivals in the logs whose furthest chain does not pass all others. Those take long to follow.
Task<std::vector<Trail>> FindForks(ObjectStore& store, const BackupContents& contents,
                                   Transfer& progress) {
  std::vector<Trail> furthest;
  for (const LogId log : std::views::keys(contents.chains)) {
    if (!MayHaveUndatedForks(RivalsIn(contents, log))) continue;
    furthest.push_back({log, *contents.Furthest(log)});
  }
  auto followed = co_await FollowEach(store, contents, furthest, progress);
  std::vector<Trail> forks;
  for (size_t i = 0; i < furthest.size(); ++i) {
    const std::vector<Trail> rivals = RivalsIn(contents, furthest[i].log);
    const auto is_passed = [&](const Trail& one) { return IsPassedBy(one.chain, *followed[i]); };
    if (followed[i].ok() && std::ranges::all_of(rivals, is_passed)) continue;
    forks.insert(forks.end(), rivals.begin(), rivals.end());
  }
  co_return forks;
}

}  // namespace

Task<BackupContents> WithForksOrdered(ObjectStore& store, BackupContents contents,
                                      Transfer& progress) {
  const std::vector<Trail> forks = co_await FindForks(store, contents, progress);
  auto followed = co_await FollowEach(store, contents, forks, progress);
  std::map<ChainId, const Trail*> sound;
  for (Result<Trail>& trail : followed) {
    if (!trail.ok()) continue;
    contents.chains.at(trail->log).at(trail->chain.began) = trail->chain;
    sound[{trail->log, trail->chain.began}] = &*trail;
  }
  for (size_t i = 0; i < forks.size(); ++i) {
    const Trail& fork = forks[i];
    if (followed[i].ok() || fork.chain.dating) continue;
    const auto chosen = sound.find({fork.log, contents.Furthest(fork.log)->began});
    if (chosen != sound.end() && IsPassedBy(fork.chain, *chosen->second)) continue;
    Fail(Fault::kCorrupt,
         "{}, so it does not show which of log {}'s chains is the latest; name a time with --at",
         followed[i].error().what(), Raw(fork.log));
  }
  co_return contents;
}

}  // namespace harbor
