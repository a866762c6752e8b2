#include "cli/backup/agent.h"

#include <spdlog/spdlog.h>

#include "cli/backup/chain_copier.h"
#include "core/runtime/backoff.h"
#include "core/runtime/promise.h"

namespace harbor {
namespace {

constexpr size_t kBasesAtOnce = 16;
constexpr size_t kLogsAtOnce = 64;
// Logs that other agents copy may have been written so long after the last entry of any of these.
constexpr Duration kHeartbeat = 1s;
constexpr Duration kLongestSettling = 60s;
// A chain may break while it is made.
constexpr int kMostPasses = 3;

class Agent {
 public:
  // The site's view must have been read.
  Agent(Site& site, ObjectStore& store, uint64_t hold, const BackupOptions& options,
        Transfer& progress)
      : site_(site),
        logs_(RangeAmong(options.logs, site.view().log_count())),
        has_all_logs_(logs_.size() == site.view().log_count()),
        every_(
            options.every.value_or(std::max<Duration>(10s, 10s * site.view().log_count() / 128))),
        new_base_after_(options.new_base_after),
        progress_(progress),
        writer_(store,
                {site.name(), site.settings().founder(), site.view().log_count(),
                 site.view().log_map().IfSplit()},
                logs_),
        drills_(site, writer_, options.is_no_drill),
        copier_(site, writer_, drills_, hold, options.bytes_per_second, progress) {}

  Task<> Open() {
    co_await writer_.SaveAndLook();
    co_await EndRenouncedChains();
    co_await drills_.LearnRights();
  }
  Task<> RunOnce() { return FirstOf(CopyAll(), KeepSaving()); }
  Task<> Follow() { return FirstOf(KeepCopyingBases(), KeepCopyingEntries(), KeepSaving()); }

  // Whether a restore would pass over what this has stored, for another agent's chain or a broken
  // one.
  bool IsOvertakenIn(const BackupContents& contents) const {
    const auto is_overtaken = [&](LogId log) {
      const Chain* own = Growing(log);
      const Chain* furthest = contents.Furthest(log);
      return own == nullptr || furthest == nullptr || furthest->Outranks(*own) ||
             (furthest->began != own->began && contents.broken.contains({log, furthest->began})) ||
             !contents.chains.at(log).contains(own->began);
    };
    return !LogsWhere(is_overtaken).empty();
  }

 private:
  using Step = Task<> (ChainCopier::*)(LogId);

  std::vector<LogId> LogsWhere(const std::function<bool(LogId)>& holds) const {
    std::vector<LogId> logs;
    for (size_t i = 0; i < logs_.size(); ++i) {
      if (holds(logs_[i])) logs.push_back(logs_[i]);
    }
    return logs;
  }

  const Chain* Growing(LogId log) const {
    const Chain* chain = copier_.Newest(log);
    return chain != nullptr && chain->stage == Chain::Stage::kGrowing ? chain : nullptr;
  }

  bool SomeLogMoves() const {
    const auto moves = [this](LogId log) { return Growing(log) && !Growing(log)->is_still; };
    return !LogsWhere(moves).empty();
  }

  // With no moment after their last writes, only the logs' ends have those.
  void RequireEndsRestoredIfStill() const {
    if (!has_all_logs_ || SomeLogMoves()) return;
    if (!StandStill(writer_.chains())) {
      Fail(Fault::kUnavailable,
           "the cluster gets no entries, and it has not come as far as the backup has");
    }
    if (!BackupContents{writer_.source(), writer_.chains()}.HasStopped()) {
      Fail(Fault::kUnavailable,
           "everything is stored, but the logs have stopped far apart, so a restore has the newest "
           "writes only with --ends");
    }
  }

  std::vector<LogId> NeedingBases() const {
    return LogsWhere([this](LogId log) {
      const Chain* chain = Growing(log);
      if (chain == nullptr) return true;
      // Clocks that were set back to before its base leave a chain with no dates.
      const Duration length = 1ms * (chain->end_date_ms - chain->base.ready_date_ms);
      return chain->IsWhole() &&
             (length < -kHeartbeat || length >= new_base_after_.value_or(Duration::max()));
    });
  }

  // Yields the first error, after it has tried all.
  Task<Result<>> ForLogs(std::vector<LogId> logs, Step step) {
    const bool is_base = step == &ChainCopier::CopyBase;
    const Transfer before = progress_;
    const auto start = [&](size_t i) { return (copier_.*step)(logs[i]); };
    auto outcomes =
        co_await ForEach<void>(logs.size(), is_base ? kBasesAtOnce : kLogsAtOnce, start,
                               progress_.Count(is_base ? "bases" : "logs", logs.size()));
    // Bases go on beside the entries.
    progress_.Count(before.counted, is_base ? 0 : before.total)(before.done);
    const auto failed = std::ranges::find_if_not(outcomes, &Result<>::ok);
    if (failed == outcomes.end()) co_return Done{};
    // Calls that have no patience never look for a log's new owner.
    if (Result<> read = co_await Try(site_.Refresh()); read.Is(Fault::kRefused)) *read;
    co_return *failed;
  }

  // A receiver that rejoins gives its reign up for an earlier one.
  Task<> EndRenouncedChains() {
    std::set<uint64_t> stamps;
    for (const auto& [log, chains] : writer_.chains()) {
      for (const auto& [began, chain] : chains) {
        if (site_.settings().HasRenounced(chain.reign)) stamps.insert(chain.reign.stamp);
      }
    }
    for (const uint64_t stamp : stamps) {
      co_await StoreRenunciation(writer_.store(), stamp);
    }
    if (!stamps.empty()) co_await writer_.SaveAndLook();
  }

  Task<Result<>> CopyEntries() {
    return ForLogs(LogsWhere([](LogId) { return true; }), &ChainCopier::CopyEntries);
  }

  Task<> CopyBases(Result<>& outcome) {
    // Another agent may have gone on with a chain that seems broken here.
    if (!NeedingBases().empty()) co_await writer_.SaveAndLook();
    outcome = co_await ForLogs(NeedingBases(), &ChainCopier::CopyBase);
  }

  // A moment can be restored only if every log has an entry after it. So this goes on until all
  // have passed the newest row or entry so far, or all stand still.
  Task<Result<>> Settle() {
    const auto behind = [this] {
      // One that stands still while others move is only late.
      if (!SomeLogMoves()) return std::vector<LogId>();
      std::map<LogId, LogPoint> bases;
      for (const LogId log : LogsWhere(std::bind_front(&Agent::Growing, this))) {
        bases[log] = Growing(log)->base.ready;
      }
      return copier_.settling().Behind(bases, has_all_logs_ ? 0s : kHeartbeat);
    };
    Result<> copied = co_await CopyEntries();
    copier_.settling().Begin();
    for (const Instant give_up = Now() + kLongestSettling; copied.ok() && !behind().empty();) {
      if (Now() >= give_up) {
        co_return Error(Fault::kUnavailable,
                        "the logs lag far apart, so the newest times cannot be restored yet");
      }
      co_await Sleep(100ms);
      copied = co_await ForLogs(behind(), &ChainCopier::CopyEntries);
    }
    co_return copied;
  }

  Task<> Save() {
    saved_at_ = Now();
    co_await copier_.MoveHolds(co_await writer_.Save());
  }

  Task<> CopyAll() {
    co_await writer_.EndBrokenChains();
    Result<> outcome = co_await CopyEntries();
    for (int pass = 0; pass < kMostPasses; ++pass) {
      Result<> bases = Done{};
      co_await FirstOf(CopyBases(bases), KeepCopyingEntries());
      new_base_after_.reset();
      const Result<> settled = co_await Settle();
      co_await Save();
      if (outcome.ok()) outcome = bases.ok() ? settled : bases;
      *outcome;
      if (NeedingBases().empty()) co_return RequireEndsRestoredIfStill();
    }
    Fail(Fault::kUnavailable, "log {} drops its entries before its base is whole; free disk space",
         Raw(NeedingBases().front()));
  }

  static void LogIfFailed(const Result<>& outcome) {
    if (!outcome.ok()) spdlog::warn("{}; trying again", outcome.error().what());
  }

  Task<> KeepCopyingEntries() {
    while (true) {
      co_await Sleep(every_);
      LogIfFailed(co_await CopyEntries());
      co_await Save();
    }
  }

  Task<> KeepCopyingBases() {
    LogIfFailed(co_await CopyEntries());
    for (Instant look_at = Now() + every_;; co_await Sleep(every_)) {
      if (const Instant began = Now(); began >= look_at) {
        // In this order, it also gets past the loss of its own newest manifest.
        co_await writer_.EndBrokenChains();
        co_await writer_.SaveAndLook();
        look_at = Now() + 20 * (Now() - began);  // A large backup takes long to list.
        if (Result<> read = co_await Try(site_.Refresh()); read.ok())
          co_await drills_.LearnRights();
      }
      co_await EndRenouncedChains();
      if (!NeedingBases().empty()) {
        Result<> bases = Done{};
        co_await CopyBases(bases);
        LogIfFailed(bases.ok() ? co_await Settle() : bases);
      }
      co_await Save();
    }
  }

  // Bounds what a kill costs, if one step is long.
  Task<> KeepSaving() {
    while (true) {
      co_await Sleep(every_);
      if (Now() >= saved_at_ + 2 * every_) co_await Save();
    }
  }

  Site& site_;
  const LogRange logs_;
  const bool has_all_logs_;
  const Duration every_;
  std::optional<Duration> new_base_after_;
  Transfer& progress_;
  RoundWriter writer_;
  DrillGuard drills_;
  ChainCopier copier_;
  Instant saved_at_ = Now();
};

// Whether every log has a base, but some agents stopped before the others' were finished.
bool LacksOnlyEntries(const BackupContents& contents) {
  WallMs ready_ms = 0;
  WallMs end_ms = INT64_MAX;
  for (uint32_t log = 0; log < contents.source.value().logs; ++log) {
    const Chain* chain = contents.Furthest(LogId{log});
    if (chain == nullptr || chain->stage != Chain::Stage::kGrowing) return false;
    if (chain->began != contents.chains.at(LogId{log}).rbegin()->first) return false;
    ready_ms = std::max(ready_ms, chain->base.ready_date_ms);
    end_ms = std::min(end_ms, chain->end_date_ms);
  }
  return end_ms < ready_ms + 2 * Chain::kMarginMs;
}

Task<BackupContents> RunAgent(Site& site, ObjectStore& store, BackupOptions options,
                              Transfer& progress) {
  // An agent that knows what has overtaken the last one catches up, or is refused by the site.
  for (int pass = 0; pass < kMostPasses; ++pass) {
    co_await site.Refresh();
    Agent agent(site, store, co_await HoldOf(store), options, progress);
    co_await agent.Open();
    co_await agent.RunOnce();
    BackupContents contents = co_await ReadExistingContents(store);
    if (!agent.IsOvertakenIn(contents)) co_return contents;
    options.new_base_after.reset();
  }
  Fail(Fault::kUnavailable, "the backup does not show what this run has stored; run it again");
}

Task<> FollowUntilFailure(Site& site, ObjectStore& store, BackupOptions options, Transfer& progress,
                          bool& has_opened) {
  co_await site.Refresh();
  Agent agent(site, store, co_await HoldOf(store), options, progress);
  co_await agent.Open();
  has_opened = true;
  co_await agent.Follow();
}

}  // namespace

Task<BackupContents> BackUp(Site& site, ObjectStore& store, BackupOptions options,
                            Transfer& progress) {
  BackupContents contents = co_await RunAgent(site, store, options, progress);
  if (!options.logs || !LacksOnlyEntries(contents)) co_return contents;
  // The last of several agents to finish brings all logs to one moment.
  options.logs.reset();
  options.new_base_after.reset();
  co_return co_await RunAgent(site, store, options, progress);
}

Task<> KeepBackingUp(Site& site, ObjectStore& store, BackupOptions options, Transfer& progress) {
  bool has_opened = false;
  for (Backoff backoff(1s, 10s);; co_await backoff.Wait()) {
    Result<> ended = co_await Try(FollowUntilFailure(site, store, options, progress, has_opened));
    if (!has_opened) *ended;
    // The cluster may have been finalized beyond this release.
    if (Result<> read = co_await Try(site.Refresh()); read.Is(Fault::kRefused)) *read;
    spdlog::warn("{}; starting again from what is stored", ended.error().what());
  }
}

}  // namespace harbor
