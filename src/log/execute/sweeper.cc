#include "log/execute/sweeper.h"

#include <algorithm>
#include <vector>

#include "cluster/members/placement/placement.h"
#include "log/state/rows.h"
#include "log/takeover/takeover.h"

namespace harbor {
namespace {

constexpr Duration kIdleInterval = 1ms * kDeadlineStepMs;
// A round waits its turn once, so it takes all that is due, up to so many lots. Each is fetched and
// deleted while the next is found.
constexpr size_t kLotsInRound = 32;
constexpr size_t kLotBytes = 256 * kKiB;
// A key may become due just after a round has looked.
constexpr Duration kLateAfter = 2 * kIdleInterval;
// A round that has begun does not stop for the ration of deletes.
constexpr size_t kRoundBytesOnFullDisks = 32 * kKiB;

std::vector<Sweep> DueSweeps(const Snapshot& rows, BytesView from, size_t most_bytes) {
  std::vector<Sweep> sweeps{Sweep::OfDeadlines(rows, from)};
  size_t bytes = 0;
  while (sweeps.back().more() && !sweeps.back().empty() &&
         (bytes += sweeps.back().input_bytes()) < most_bytes) {
    sweeps.push_back(Sweep::OfDeadlines(rows, sweeps.back().next_row()));
  }
  return sweeps;
}

}  // namespace

Sweeper::Sweeper(LogContext& context, Directory& directory, LogEntries& entries, Applier& applier,
                 Executor& executor)
    : cluster_(context.cluster),
      directory_(directory),
      entries_(entries),
      applier_(applier),
      executor_(executor),
      all_filed_(entries.last() == 0),
      next_row_(DeadlineRowKey(0, "")),
      scope_(context.CloseOnError()) {
  if (context.writable()) scope_.Spawn(Run());
}

Task<> Sweeper::Run() {
  for (Duration rest = kIdleInterval;;) {
    co_await Sleep(std::exchange(rest, kIdleInterval));
    const DirectoryState& state = directory_.state();
    if (!state.settings.TakesWrites() || !IsWhole(state, entries_.last())) {
      all_filed_ = false;  // It takes another cluster's rows.
      executor_.SetSweepIsLate(false);
      continue;
    }
    // After a failure the same rows are found again.
    auto due = co_await Try(SweepDue());
    if (!due.ok() || !*due) executor_.SetSweepIsLate(false);
    if (!due.ok()) continue;
    if (*due) rest = {};
    if (*due || all_filed_) continue;
    // Nothing waits for this walk, so it takes a fifth of the time at most.
    const Instant began = Now();
    auto unfiled = co_await Try(FileOldHashes());
    if (unfiled.ok() && *unfiled) rest = std::min<Duration>(rest, 4 * (Now() - began));
  }
}

Task<bool> Sweeper::SweepDue() {
  const Position change = entries_.last_change();
  if (change == seen_change_ && entries_.end().time_ms < next_due_ms_) co_return false;
  auto rows = co_await applier_.SnapshotFrom(entries_.last());
  const bool has_room = HasRoom(cluster_);
  const size_t lot_bytes = has_room ? kLotBytes : kRoundBytesOnFullDisks;
  std::vector<Future<Position>> outcomes;
  std::vector<Sweep> lot;
  bool late = false;
  for (size_t lots = has_room ? kLotsInRound : 1; lots > 0; --lots) {
    auto find = [rows, from = lot.empty() ? next_row_ : lot.back().next_row(), lot_bytes] {
      return DueSweeps(*rows, from, lot_bytes);
    };
    lot = co_await BlockingOnTables(std::move(find));
    late = late || lot.front().lateness() > kLateAfter;
    executor_.SetSweepIsLate(late);
    for (const Sweep& sweep : lot) {
      if (!sweep.empty()) outcomes.push_back(executor_.Submit(std::make_shared<Sweep>(sweep)));
    }
    if (!lot.back().more()) break;
  }
  rows.reset();
  for (const Future<Position>& outcome : outcomes) {
    co_await outcome.Get();
  }
  next_row_ = lot.back().next_row();
  next_due_ms_ = lot.back().next_due_ms();
  seen_change_ = change;
  co_return late || lot.back().more();
}

Task<bool> Sweeper::FileOldHashes() {
  auto rows = co_await applier_.SnapshotFrom(entries_.last());
  const Sweep sweep =
      co_await BlockingOnTables([rows = std::move(rows)] { return Sweep::OfUnfiled(*rows); });
  if (!sweep.empty()) {
    const Future<Position> outcome = executor_.Submit(std::make_shared<Sweep>(sweep));
    co_await outcome.Get();
  }
  all_filed_ = !sweep.more();
  co_return sweep.more();
}

}  // namespace harbor
