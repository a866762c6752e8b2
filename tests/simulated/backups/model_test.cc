// Random stories of two sites, their agents and prunes. After each step, the backup is held to a
// model of what it must give back.

#include <spdlog/spdlog.h>

#include "testkit/simulator/backup_fixture.h"
#include "testkit/simulator/seed_range.h"
#include "tests/simulated/backups/backup_model.h"

namespace harbor::simulate {
namespace {

std::string ChainsText(const Chains& chains) {
  std::string text;
  for (const auto& [log, own] : chains) {
    for (const auto& [began, chain] : own) {
      text += fmt::format("log {}, {}: stage {}, era {}, positions {} to {}, dates {} to {}{}\n",
                          Raw(log), ManifestName(began), Raw(chain.stage), chain.reign.era,
                          chain.base.ready.position, chain.end.position, chain.base.ready_date_ms,
                          chain.end_date_ms, chain.is_still ? ", still" : "");
    }
  }
  return text;
}

class Story {
 public:
  explicit Story(uint64_t seed) : is_filtered_(seed % 4 == 0), run_(Sites(), seed) {
    if (rng().Chance(0.5)) Backups::Keep(run_.primary(), 1h);
  }
  ~Story() { run_.commands.Cancel(); }

  void Tell() {
    using Step = void (Story::*)();
    for (int steps = 0; steps < 40 && !testing::Test::HasFailure(); ++steps) {
      Write();
      (this->*rng().OneOf<Step>({&Story::RunAgent, &Story::RunAgent, &Story::StartAgent,
                                 &Story::StartAgent, &Story::ChangeRoles, &Story::ChangeRoles,
                                 &Story::Wait, &Story::StepClocks, &Story::Prune}))();
      CheckDefault();
    }
    if (!testing::Test::HasFailure()) RestoreInEarnest();
  }

 private:
  enum class Pair : uint8_t { kMirroring, kCutOff, kTwoPrimaries };

  struct Mark {
    WallMs date_ms;
    Instant at;
  };

  Plan Sites() const {
    Plan plan = WithNewSite();
    if (is_filtered_) plan.sites[1].filter = {{BackupModel::kMirrored}};
    return plan;
  }

  sim::Rng& rng() { return run_.rng(); }
  Site& AnySite() { return rng().Chance(0.5) ? *leader_ : *other_; }

  void Do(Site& site, LogId log, bool writes, const std::function<void(Transaction&)>& work) {
    run_.Await("an answer", [&] {
      Node* owner = site.Owner(log);
      if (owner == nullptr) return false;
      const auto job = std::make_shared<FunctionJob>(work);
      return run_.Attempt(owner->machine.Call(Perform(*owner, job, writes, log))).ok();
    });
  }

  KeySet KeysAt(Site& site) {
    KeySet keys;
    for (const LogId log : run_.logs()) {
      Do(site, log, false, [&](Transaction& data) {
        for (const Bytes& key : model_.keys()) {
          if (LogOfModelKey(key) == log && !data.Get(key).value.empty()) keys.insert(key);
        }
      });
    }
    return keys;
  }

  Result<KeySet> KeysInBackup(RestoreWish wish) {
    const BackupContents contents = run_.Contents();
    if (!contents.source) return Error(Fault::kNotFound, "nothing is stored");
    auto found = run_.Attempt(FindRestorePoint(run_.store, contents, wish, run_.progress));
    if (!found.ok()) return found.error();
    return run_.Attempt(ModelKeysAt(run_.store, std::move(*found)));
  }

  void Write() {
    Site& site = pair_ == Pair::kTwoPrimaries ? AnySite() : *leader_;
    const auto log = static_cast<LogId>(rng().Below(2));
    const Bytes key = model_.NewKey(reigns_[&site], log, rng().Chance(0.5));
    Do(site, log, true, [&](Transaction& data) {
      data.SetString(key, "1", 0);
      marks_.push_back({data.time().Date(), Now()});
    });
    run_.RunFor(rng().Between(0ms, 300ms));
  }

  void Wait() { run_.RunFor(rng().Between(0s, 10s)); }

  Task<> BackUpAndCover(Site& site, BackupOptions options, size_t reign, KeySet keys) {
    co_await run_.BackUpFrom(site, options);
    if (options.logs) co_return;
    spdlog::info("story: a run from {} has succeeded", site.name());
    model_.Cover(reign, std::move(keys));
    is_covered_ = true;
  }

  Task<> Follow(Site& site, BackupOptions options) {
    harbor::Site console = Backups::Console(site);
    co_await KeepBackingUp(console, run_.store, options, run_.progress);
  }

  BackupOptions DrawOptions() {
    BackupOptions options{.every = rng().OneOf<Duration>({1s, 10s})};
    const auto log = static_cast<uint32_t>(rng().Below(2));
    if (rng().Chance(0.3)) options.logs = {log, log};
    if (rng().Chance(0.3)) options.new_base_after = 5s;
    return options;
  }

  // It may be refused, as at a deposed or filtered site.
  void RunAgent() {
    Site& site = AnySite();
    std::ignore = run_.Attempt(BackUpAndCover(site, DrawOptions(), reigns_[&site], KeysAt(site)));
  }

  // It runs beside the next steps, until it ends or is killed.
  void StartAgent() {
    Site& site = AnySite();
    BackupOptions options = DrawOptions();
    options.bytes_per_second = rng().OneOf<uint64_t>({0, 100, 400});
    Task<> agent = rng().Chance(0.3) ? Follow(site, options)
                                     : BackUpAndCover(site, options, reigns_[&site], KeysAt(site));
    const Duration life = rng().Between(0ms, rng().OneOf<Duration>({3s, 30s}));
    run_.commands.Spawn(LiveFor(life, std::move(agent)));
  }

  void NotePromotion() {
    std::swap(leader_, other_);
    reigns_[leader_] = model_.Promote(KeysAt(*leader_));
  }

  void AwaitMirroring() {
    for (const LogId log : run_.logs()) {
      const Bytes key = model_.NewKey(reigns_[leader_], log, /*is_mirrored=*/true);
      Do(*leader_, log, true, [&](Transaction& data) { data.SetString(key, "1", 0); });
      run_.Await("the standby", [&] { return KeysAt(*other_).contains(key); });
    }
    reigns_[other_] = reigns_[leader_];
    pair_ = Pair::kMirroring;
  }

  void ChangeRoles() {
    Operator& verbs = run_.verbs;
    if (pair_ == Pair::kMirroring && !is_filtered_ && rng().Chance(0.2)) {
      verbs.Complete("switchover", [&] { return verbs.Switchover(*leader_, *other_); });
      NotePromotion();
      AwaitMirroring();
    } else if (pair_ == Pair::kMirroring) {
      spdlog::info("story: the link is cut");
      run_.world().fabric().Cut("primary", "dr");
      pair_ = Pair::kCutOff;
    } else if (pair_ == Pair::kCutOff && rng().Chance(0.3)) {
      run_.world().fabric().Heal();
      AwaitMirroring();
    } else if (pair_ == Pair::kCutOff) {
      verbs.Complete("promote", [&] { return verbs.Promote(*other_, false); });
      NotePromotion();
      pair_ = Pair::kTwoPrimaries;
    } else if (!is_filtered_) {
      run_.world().fabric().Heal();
      verbs.Complete("rejoin", [&] { return verbs.Rejoin(*other_, *leader_, true); });
      AwaitMirroring();
    }
  }

  void StepClocks() {
    const auto skew = rng().OneOf<Duration>({0s, 0s, -20s, -960h, 24h});
    spdlog::info("story: the clocks are {} s ahead", skew / 1s);
    Backups::Skew(*leader_, skew);
    Backups::Skew(*other_, skew);
    Wait();
  }

  void Prune() {
    const auto keep = rng().OneOf<Duration>({0s, 20s, 1min});
    std::vector<std::pair<Mark, KeySet>> restorable;
    for (const Mark& mark : marks_) {
      if (Now() - mark.at >= keep || rng().Chance(0.5)) continue;
      Result<KeySet> keys = KeysInBackup({mark.date_ms});
      if (!keys.ok()) continue;
      EXPECT_TRUE(model_.IsState(*keys));
      restorable.emplace_back(mark, std::move(*keys));
    }
    const Duration life = rng().OneOf<Duration>({150ms, 1min, 1min});
    run_.Must(LiveFor(life, run_.Prune(keep)));
    const Instant pruned_at = Now();
    for (const auto& [mark, keys] : restorable) {
      if (pruned_at - mark.at >= keep) continue;
      // An agent may have stored a later time with that date meanwhile, which makes it ambiguous.
      const Result<KeySet> after = KeysInBackup({mark.date_ms});
      EXPECT_TRUE(after.ok() || after.Is(Fault::kRefused))
          << "a time that was to be kept: " << after.error().what();
    }
  }

  void CheckDefault() {
    const BackupModel model = model_;
    const bool is_covered = is_covered_;
    Result<KeySet> keys = KeysInBackup({});
    if (is_covered || !keys.Is(Fault::kNotFound)) {
      EXPECT_TRUE(model.IsFitDefault(*keys)) << ChainsText(run_.Contents().chains);
    }
  }

  void RestoreInEarnest() {
    run_.commands.Cancel();
    const KeySet keys = KeysAt(*leader_);
    run_.Must(run_.BackUpFrom(*leader_));
    run_.Must(run_.Verify());
    ASSERT_EQ(*KeysInBackup({}), keys) << ChainsText(run_.Contents().chains);
    // The ledgers do not follow a filtered copy beyond its promotion.
    if (is_filtered_ && leader_ == &run_.dr()) return;
    run_.ExpectEntriesOf(*leader_);
    run_.Must(run_.Restore());
    EXPECT_EQ(KeysAt(run_.fresh()), keys);
  }

  const bool is_filtered_;
  Backups run_;
  BackupModel model_;
  bool is_covered_ = false;
  Pair pair_ = Pair::kMirroring;
  Site* leader_ = &run_.primary();
  Site* other_ = &run_.dr();
  std::map<Site*, size_t> reigns_;
  std::vector<Mark> marks_;
};

class BackupModelStories : public testing::TestWithParam<uint64_t> {};

TEST_P(BackupModelStories, WhatARunCoveredAndAPruneKeptCanBeRestored) { Story(GetParam()).Tell(); }

std::vector<uint64_t> Seeds() {
  std::vector<uint64_t> seeds;
  std::ranges::copy(SeedRange("BACKUP_SEEDS", 40), std::back_inserter(seeds));
  return seeds;
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupModelStories, testing::ValuesIn(Seeds()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace harbor::simulate
