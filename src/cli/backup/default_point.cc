#include "cli/backup/default_point.h"

#include <ranges>

#include "log/format/step_back.h"

namespace harbor {
namespace {

class DefaultSearch {
 public:
  DefaultSearch(ObjectStore& store, const BackupContents& contents, Transfer& progress)
      : store_(store),
        contents_(contents),
        logs_(RangeAmong({}, contents.source.value().logs)),
        progress_(progress),
        untried_(contents.chains) {}

  Task<DefaultPoint> Run() {
    if (contents_.HasStopped()) co_return co_await EndsOf(contents_);
    // Older chains take long to follow, and may be damaged.
    while (MayImprove()) {
      std::vector<Trail> more = TakeFurthest(/*even_with_fewer_keys=*/false);
      if (more.empty() && moment_.empty()) more = TakeFurthest(/*even_with_fewer_keys=*/true);
      if (more.empty()) break;
      co_await Consider(std::move(more));
    }
    co_await LookBack();
    if (!overruled_.empty()) co_await Consider(std::exchange(overruled_, {}));
    if (stop_ && Lacks(*stop_)) co_return co_await EndsOf(*stop_);
    if (moment_.empty()) throw Error(Fault::kNotFound, contents_.WhyNotRestorable());
    DefaultPoint point;
    for (auto& [trail, cut] : moment_) {
      point.trails.push_back(std::move(trails_[trail - trails_.data()]));
      point.cuts.push_back(std::move(cut));
    }
    co_return point;
  }

 private:
  Task<DefaultPoint> EndsOf(const BackupContents& state) {
    co_return DefaultPoint{co_await FollowFurthest(store_, state, progress_)};
  }

  Reign reign() const { return ReignOf(moment_.at(0).cut.dropped.term); }

  // A chain that has passed a promotion may have less of the reign before it than another.
  bool MayImprove() const { return moment_.empty() || contents_.LatestReign().Supersedes(reign()); }

  std::vector<Trail> TakeFurthest(bool even_with_fewer_keys) {
    std::vector<Trail> trails;
    for (auto& [log, chains] : untried_) {
      std::map<RoundId, Chain> fit = chains;
      const Filter& wanted = contents_.Furthest(log)->base.filter;
      std::erase_if(fit, [&](const auto& named) {
        return !even_with_fewer_keys && !named.second.base.filter.Covers(wanted);
      });
      if (const Chain* chain = FurthestOf(fit)) {
        trails.push_back({log, *chain});
        chains.erase(chain->began);
      }
    }
    return trails;
  }

  Task<> Consider(std::vector<Trail> more) {
    more = co_await FollowTrails(store_, contents_, std::move(more), progress_);
    std::ranges::move(more, std::back_inserter(trails_));
    moment_ = co_await FindLatestMoment(store_, trails_, logs_.size());
  }

  bool Lacks(LogId log, const Chain& chain) const {
    if (moment_.empty() || chain.reign.Supersedes(reign())) return true;
    const auto& [trail, cut] = moment_[Raw(log)];
    return chain.reign == reign() && chain.end.position > cut.point.position &&
           !WasGivenUp(chain, trail->history, {cut.point.position, cut.kept.time_ms});
  }

  bool Lacks(const BackupContents& stop) const {
    const auto lacks = [&](LogId log) { return Lacks(log, *stop.Furthest(log)); };
    return std::ranges::any_of(std::views::keys(stop.chains), lacks);
  }

  bool LacksSomeOf(const Chains& chains) const {
    return std::ranges::any_of(chains, [this](const auto& own) {
      const Chain* chain = FurthestOf(own.second);
      return chain != nullptr && Lacks(own.first, *chain);
    });
  }

  // Only the furthest account of a chain is in the contents. This reads each run's earlier ones,
  // back to the first that the moment has all of.
  Task<> LookBack() {
    std::map<uint64_t, uint64_t> covered;
    const auto began = [](const Trail& trail) { return trail.chain.began; };
    const RoundId oldest = std::ranges::min(trails_ | std::views::transform(began));
    for (const RoundId& round : contents_.rounds | std::views::reverse) {
      if (round < oldest) break;
      if (round.stamp <= covered[round.run]) continue;
      BackupManifest manifest = co_await ReadManifestOf(store_, contents_, round);
      DropPruned(manifest.chains, contents_.horizons);
      LendDatings(manifest.chains);
      if (LacksSomeOf(manifest.chains)) {
        NoteOverruled(manifest.chains);
        co_await NoteStop(std::move(manifest));
      } else {
        NoteCovered(covered, manifest);
      }
    }
  }

  // An earlier account of a chain was written no later than the furthest.
  void LendDatings(Chains& accounts) const {
    for (const Trail& known : TrailsOf(contents_.chains)) {
      const auto own = accounts.find(known.log);
      if (own == accounts.end() || !own->second.contains(known.chain.began)) continue;
      Chain& account = own->second.at(known.chain.began);
      const bool is_same_fork = account.reign == known.chain.reign &&
                                IdLike(account.end.term, 0) == IdLike(known.chain.end.term, 0);
      if (!account.dating && is_same_fork) account.dating = known.chain.dating;
    }
  }

  // Two agents may take one chain into different reigns, or each finish its base.
  void NoteOverruled(const Chains& accounts) {
    for (Trail& account : TrailsOf(accounts)) {
      const Chain& chain = account.chain;
      const auto has_it = [&](const Chain& other) {
        return other.began == chain.began && other.reign == chain.reign &&
               other.base.ready.position <= chain.base.ready.position &&
               other.end.position >= chain.end.position;
      };
      const auto is_noted = [&](const Trail& one) {
        return one.log == account.log && has_it(one.chain);
      };
      if (!chain.IsWhole() || !Lacks(account.log, chain) ||
          std::ranges::any_of(std::views::values(contents_.chains.at(account.log)), has_it) ||
          std::ranges::any_of(overruled_, is_noted)) {
        continue;
      }
      overruled_.push_back(std::move(account));
    }
  }

  Task<> NoteStop(BackupManifest manifest) {
    if (!StandStill(manifest.chains)) co_return;
    BackupContents then = contents_;
    then.chains = std::move(manifest.chains);
    then.has_one_witness = true;
    if (manifest.round.logs != logs_) co_await ReadChainsThrough(store_, manifest.round, then);
    const auto is_further = [&](LogId log) {
      const Chain& own = *then.Furthest(log);
      const Chain& known = *stop_->Furthest(log);
      const bool is_given_up =
          own.reign == known.reign && own.end.term != known.end.term && own.EndsBefore(known);
      return RankOfEnd(own) > RankOfEnd(known) && !is_given_up;
    };
    if (!then.HasStopped()) co_return;
    if (!stop_ || std::ranges::any_of(std::views::keys(then.chains), is_further)) {
      stop_ = std::move(then);
    }
  }

  ObjectStore& store_;
  const BackupContents& contents_;
  const LogRange logs_;
  Transfer& progress_;
  Chains untried_;
  std::vector<Trail> trails_;
  std::vector<TrailCut> moment_;  // The latest of those.
  std::vector<Trail> overruled_;
  std::optional<BackupContents> stop_;  // The furthest at which all logs had stopped together.
};

}  // namespace

Task<DefaultPoint> FindDefaultPoint(ObjectStore& store, const BackupContents& contents,
                                    Transfer& progress) {
  DefaultSearch search(store, contents, progress);
  co_return co_await search.Run();
}

}  // namespace harbor
