#pragma once

// For tests of backups. The site "new" has no source, and is there to be restored.

#include "cli/backup/agent.h"
#include "cli/backup/check.h"
#include "cli/backup/prune.h"
#include "cli/backup/restore.h"
#include "core/runtime/promise.h"
#include "testkit/fakes/memory_store.h"
#include "testkit/simulator/past_fixture.h"

namespace harbor::simulate {

inline Plan WithNewSite(Plan plan = TwoLogs()) {
  plan.sites.push_back({"new", {2, 2}, 6});
  return plan;
}

// Kills the command then, unless it has ended.
inline Task<> LiveFor(Duration life, Task<> command) {
  std::ignore = co_await Try(FirstOf(std::move(command), Pause(life)));
}

class Backups : public Pasts {
 public:
  explicit Backups(Plan plan = WithNewSite(), uint64_t seed = 1) : Pasts(std::move(plan), seed) {
    verbs.SetFarApart();
    fresh().etcd().on_commit = std::bind_front(&Backups::ForkOnceChosen, this);
  }

  Site& fresh() { return site("new"); }

  // Each of these is one run of a command. Destroying the task kills it.
  Task<> BackUp(BackupOptions options = {}) { return BackUpFrom(dr(), options); }
  Task<> BackUpFrom(Site& source, BackupOptions options = {}) {
    harbor::Site console = Console(source);
    co_await harbor::BackUp(console, store, options, progress);
  }
  Task<> Follow(BackupOptions options = {.every = 1s}) {
    harbor::Site console = Console(dr());
    co_await KeepBackingUp(console, store, options, progress);
  }
  Task<> Restore(BackupRestoreOptions options = {}) { return RestoreInto(fresh(), options); }
  Task<> RestoreInto(Site& target, BackupRestoreOptions options = {}) {
    harbor::Site console = Console(target);
    restored = co_await RestoreBackup(console, store, options, progress);
  }
  Task<> Prune(Duration keep) { pruned = co_await PruneBackup(store, keep, false, progress); }
  Task<> Verify() {
    const BackupContents contents = co_await ReadExistingContents(store);
    const auto damage =
        co_await VerifyBackup(store, contents, {0, plan().log_map().size() - 1}, progress);
    if (!damage.empty()) throw Error(Fault::kCorrupt, *damage.begin());
  }

  // Throws if it fails.
  void Must(Task<> command) { *Attempt(std::move(command)); }
  BackupContents Contents() { return *Attempt(ReadContents(store)); }
  size_t ChainsOf(LogId log) { return Contents().chains[log].size(); }

  // Yields each log's last write, once DR has it.
  std::vector<Position> WriteToAll(size_t count = 10) {
    std::vector<Position> ends;
    for (const LogId log : logs()) {
      ends.push_back(0);
      for (size_t i = 0; i < count; ++i) {
        ends.back() = AwaitAnswer(*this, primary(), log, Request::kBlindWrite);
      }
      Await("DR",
            [&] { return AwaitAnswer(*this, dr(), log, Request::kConfirmLast) >= ends.back(); });
    }
    return ends;
  }

  // The ledgers hold every key of the restored site to the state at its point.
  void ExpectRestored(const std::vector<Position>& at_least = {}) {
    ASSERT_EQ(restored.logs_left, 0);
    for (const LogId log : logs()) {
      AwaitAnswer(*this, fresh(), log, Request::kReadAll);
      AwaitAnswer(*this, fresh(), log, Request::kBlindWrite);
      if (at_least.empty()) continue;
      EXPECT_GE(restored.point.logs.at(Raw(log)).end.position, at_least[Raw(log)]);
    }
  }

  Bytes ValueAt(Site& site) {
    Bytes value;
    Do(site, false, [&](Transaction& data) { value = data.Get(kKey).value; });
    return value;
  }

  // After a promotion, says whose entries the restored site is to get.
  void ExpectEntriesOf(Site& source) {
    for (const LogId log : logs()) {
      fresh().ledger(log).Follow({}, source.ledger(log).timeline());
    }
  }

  Operator verbs{*this};
  MemoryStore store;
  Transfer progress;
  BackupRestored restored;
  Pruning pruned;
  Scope commands;

 private:
  void ForkOnceChosen(const MetaStore::Transaction& transaction) {
    for (const auto& [key, value] : transaction.put) {
      if (key.starts_with("harbor/restore/")) points_[key] = UnpackMeta<RestorePoint>(value);
      if (key != SettingsKey()) continue;
      const auto settings = UnpackMeta<Settings>(value);
      const auto* restoring = settings.role.As<roles::Restoring>();
      if (restoring == nullptr || std::exchange(has_forked_, true)) continue;
      const RestorePoint& point =
          points_.at(fmt::format("harbor/restore/{:016x}", restoring->plan));
      for (const LogId log : logs()) {
        fresh().ledger(log).Fork({}, point.logs[Raw(log)].end.position);
      }
    }
  }

  std::map<std::string, RestorePoint> points_;
  bool has_forked_ = false;
};

}  // namespace harbor::simulate
