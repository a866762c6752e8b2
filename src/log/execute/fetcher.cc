#include "log/execute/fetcher.h"

#include <algorithm>

#include "core/runtime/stages.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

using Reach = Prefetched::Reach;

// Of input: some hundreds of keys.
constexpr size_t kGroupBytes = 64 * kKiB;
constexpr size_t kLeastJobBytes = 128;
constexpr size_t kMostExpressJobBytes = 4 * kKiB;
// Of input. To look for more keys on the loop would cost it more than a trip to a thread.
constexpr size_t kMostLoopBytes = 24 * kKiB;
constexpr size_t kMostLoopHints = 256;
// With more under way, the loop has better things to do.
constexpr size_t kReadsOnLoop = 4;
// Each takes a thread.
constexpr size_t kLooksAtOnce = 3;
constexpr size_t kNodeReadsAtOnce = 32;
constexpr size_t kLeastReadsAtOnce = 4;
constexpr size_t kMostReadsAtOnce = 8;
// Of rows that wait for their jobs to run.
constexpr size_t kNodeHeldBytes = 32 * kMiB;
constexpr size_t kMostHeldBytes = 8 * kMiB;
constexpr Duration kRoomCheckInterval = 2ms;
// A stall says nothing about the fetches after it.
constexpr Duration kLongestCountedFetch = 20ms;

}  // namespace

struct Fetcher::Fetched {
  Prefetched rows;
  std::vector<bool> lacking;  // For each job.
  Prefetched copy;            // For the jobs that have more to fetch.
};

Fetcher::Fetcher(LogContext& context, LogEntries& entries, Applier& applier, JobLine& line,
                 std::function<void()> on_ready)
    : context_(context),
      entries_(entries),
      applier_(applier),
      line_(line),
      on_ready_(std::move(on_ready)),
      looking_(context.CloseOnError()),
      reading_(context.CloseOnError()),
      warming_(context.CloseOnError()) {}

void Fetcher::Add(JobLine::Waiting waiting) {
  const bool reads = MayRead(*waiting.ready.job);
  const void* sender = waiting.ready.job->sender();
  waiting.ready.may_read = reads;
  if (!reads && !senders_.contains(sender)) {
    line_.Add(std::move(waiting));
    return on_ready_();
  }
  std::deque<Held>& own = senders_[sender];
  const bool express = own.empty() && waiting.bytes() <= kMostExpressJobBytes;
  Held& held = own.emplace_back(std::move(waiting), !reads, express);
  if (reads && senders_.size() == 1 && own.size() == 1 && held.waiting.bytes() <= kMostLoopBytes) {
    // If its rows are all in memory, it is ready before this returns.
    cold_.OpenGroup(/*express=*/false).Add(held);
    StartReading();
  } else if (reads) {
    arrived_.OpenGroup(held.express).Add(held);
    if (looking_.size() < std::min(arrived_.size(), kLooksAtOnce)) looking_.Spawn(LookInCaches());
  }
}

void Fetcher::Warm(std::vector<Bytes> row_keys) {
  if (row_keys.empty() || warming_.size() >= kLooksAtOnce) return;
  warming_.Spawn(ReadAndDrop(std::move(row_keys)));
}

Task<> Fetcher::ReadAndDrop(std::vector<Bytes> row_keys) {
  auto snapshot = applier_.SnapshotNow();
  if (!snapshot) co_return;
  auto read = [snapshot = std::move(snapshot), row_keys = std::move(row_keys)]() mutable {
    snapshot->GetMany(std::move(row_keys));
  };
  co_await BlockingOnTables(std::move(read));
}

// A blind write reads only to drop a hash that it replaces, and filters in memory mostly show that
// there is none.
bool Fetcher::MayRead(const Job& job) {
  if (!job.blind()) return true;
  if (!may_have_hashes) return false;
  const auto snapshot = job.input_bytes() <= kMostLoopBytes ? applier_.SnapshotNow() : nullptr;
  if (!snapshot) return true;
  std::vector<ReadHint> hints;
  job.Foresee(hints);
  return hints.size() > kMostLoopHints || !std::ranges::all_of(hints, [&](const ReadHint& hint) {
           return snapshot->KnownAbsent(RowKey(RowKind::kHash, hint.key));
         });
}

Fetcher::Group& Fetcher::Line::OpenGroup(bool express) {
  const bool has_backlog = !groups_.empty() && groups_.front().input_bytes >= kGroupBytes;
  if (has_backlog && express && express_.input_bytes < kGroupBytes) {
    return express_;
  }
  const bool full = groups_.empty() || groups_.back().input_bytes >= kGroupBytes;
  return full ? groups_.emplace_back() : groups_.back();
}

Fetcher::Group Fetcher::Line::Take() {
  took_express_ = !express_.jobs.empty() && (!took_express_ || groups_.empty());
  if (took_express_) return std::exchange(express_, {});
  Group group = std::move(groups_.front());
  groups_.pop_front();
  return group;
}

void Fetcher::Group::Add(Held& held) {
  jobs.push_back(&held);
  input_bytes += std::max(held.waiting.bytes(), kLeastJobBytes);
}

Task<> Fetcher::LookInCaches() {
  co_await NextTurn();  // For the other requests that have arrived.
  while (arrived_.size() > 0) {
    Group group = arrived_.Take();
    const bool loop_has_room =
        group.input_bytes <= kMostLoopBytes && cold_.size() == 0 && reading_.size() < kReadsOnLoop;
    if (senders_.size() == 1 && (reading_.size() == 0 || loop_has_room)) {
      // No other sender could pass, so one look will do.
      cold_.Add(std::move(group));
      StartReading();
      continue;
    }
    std::optional<Fetched> fetched = co_await Fetch(group, Reach::kCached);
    std::vector<Held*> cold;
    for (size_t i = 0; i < group.jobs.size(); ++i) {
      if (fetched && fetched->lacking[i]) {
        cold.push_back(group.jobs[i]);
      } else {
        Release(*group.jobs[i], group.lot);
      }
    }
    if (cold.empty()) continue;
    Group& next = cold_.OpenGroup(std::ranges::all_of(cold, &Held::express));
    for (Held* held : cold) {
      next.Add(*held);
    }
    Lot& lot = LotOf(next, group.lot->oldest);
    lot.rows.Merge(std::move(fetched->copy));
    lot.Recount();
    StartReading();
  }
}

void Fetcher::StartReading() {
  const size_t limit =
      std::clamp(kNodeReadsAtOnce / context_.node->logs, kLeastReadsAtOnce, kMostReadsAtOnce);
  if (reading_.size() < limit) reading_.Spawn(ReadCold());
}

// What cannot be fetched is left for the job to read, or to fail on.
Task<> Fetcher::ReadCold() {
  while (cold_.size() > 0) {
    Group group = cold_.Take();
    const bool is_light =
        group.input_bytes <= kMostLoopBytes && cold_.size() == 0 && reading_.size() <= kReadsOnLoop;
    const Instant began = Now();
    if (!is_light || !co_await FetchOnLoop(group)) co_await Fetch(group, Reach::kAll);
    NoteStageSince("row_fetch", began);
    usual_time_ += (std::min(Now() - began, kLongestCountedFetch) - usual_time_) / 16;
    for (Held* held : group.jobs) {
      Release(*held, group.lot);
    }
  }
}

Fetcher::Lot& Fetcher::LotOf(Group& group, Mark mark) {
  if (!group.lot) {
    if (lots_.size() == lots_.capacity()) {
      ForgetEndedLots();
      lots_.reserve(2 * lots_.size());
    }
    lots_.emplace_back(group.lot = std::make_shared<Lot>(mark, held_bytes_));
  }
  if (mark.position < group.lot->oldest.position) group.lot->oldest = mark;
  return *group.lot;
}

// Gives the group a lot, and yields the snapshot to fetch from. If there is none, or no room, the
// group is left without a lot.
Task<std::shared_ptr<const Snapshot>> Fetcher::BeginFetch(Group& group) {
  const bool has_room = co_await AwaitRoom();
  auto snapshot = co_await Try(applier_.SnapshotFrom(0));
  if (!has_room || !snapshot.ok()) {
    group.lot.reset();
    co_return nullptr;
  }
  const Position applied = (*snapshot)->applied().position;
  LotOf(group, {applied, entries_.bytes_appended() - entries_.BytesAfter(applied)});
  co_return std::move(*snapshot);
}

// A thread would be woken to start the reads and again to finish them, and the loop after each.
// That costs more than a few lookups do. False if a thread has the rest to do.
Task<bool> Fetcher::FetchOnLoop(Group& group) {
  const auto snapshot = co_await BeginFetch(group);
  if (!snapshot) co_return true;
  std::vector<ReadHint> hints;
  for (const Held* held : group.jobs) {
    held->waiting.ready.job->Foresee(hints);
  }
  if (hints.size() > kMostLoopHints) co_return false;
  const bool is_done = co_await group.lot->rows.FetchOnLoop(*snapshot, hints, may_have_hashes);
  group.lot->Recount();
  co_return is_done;
}

// Adds to the group's lot.
Task<std::optional<Fetcher::Fetched>> Fetcher::Fetch(Group& group, Reach reach) {
  auto snapshot = co_await BeginFetch(group);
  if (!snapshot) co_return std::nullopt;
  Lot& lot = *group.lot;
  std::vector<std::shared_ptr<const Job>> jobs;
  jobs.reserve(group.jobs.size());
  for (const Held* held : group.jobs) {
    jobs.push_back(held->waiting.ready.job);
  }
  auto fetch = [jobs = std::move(jobs), snapshot = std::move(snapshot),
                rows = std::exchange(lot.rows, {}), hashes = may_have_hashes, reach]() mutable {
    std::vector<ReadHint> hints;
    std::vector<size_t> job_of_hint;
    for (size_t i = 0; i < jobs.size(); ++i) {
      jobs[i]->Foresee(hints);
      job_of_hint.resize(hints.size(), i);
    }
    const std::vector<bool> lacking = rows.Fetch(*snapshot, hints, hashes, reach);
    Fetched fetched{.rows = std::move(rows), .lacking = std::vector<bool>(jobs.size())};
    for (size_t i = 0; i < hints.size(); ++i) {
      if (lacking[i]) fetched.lacking[job_of_hint[i]] = true;
    }
    if (reach == Reach::kCached && std::ranges::count(fetched.lacking, true) > 0) {
      fetched.copy = fetched.rows;
    }
    return fetched;
  };
  Fetched fetched = co_await BlockingOnTables(std::move(fetch));
  lot.rows = std::move(fetched.rows);
  lot.Recount();
  co_return fetched;
}

// False if no room will come of waiting: it is held by jobs that are behind a slow fetch.
Task<bool> Fetcher::AwaitRoom() {
  while (*held_bytes_ > std::min(kMostHeldBytes, kNodeHeldBytes / context_.node->logs)) {
    if (line_.empty()) co_return false;
    co_await Sleep(kRoomCheckInterval);
  }
  co_return true;
}

void Fetcher::ForgetEndedLots() {
  std::erase_if(lots_, [](const auto& lot) { return lot.expired(); });
}

Position Fetcher::OldestFetch() {
  ForgetEndedLots();
  Position oldest = entries_.last();
  for (const auto& lot : lots_) {
    const Mark mark = lot.lock()->oldest;
    if (entries_.bytes_appended() - mark.bytes_before <= context_.TailBytes() / 2) {
      oldest = std::min(oldest, mark.position);
    }
  }
  return oldest;
}

void Fetcher::Release(Held& held, const std::shared_ptr<Lot>& lot) {
  if (lot) held.waiting.ready.rows = {lot, &lot->rows};
  held.ready = true;
  const auto sender = senders_.find(held.waiting.ready.job->sender());
  std::deque<Held>& jobs = sender->second;
  for (; !jobs.empty() && jobs.front().ready; jobs.pop_front()) {
    line_.Add(std::move(jobs.front().waiting));
    on_ready_();
  }
  if (jobs.empty()) senders_.erase(sender);
}

}  // namespace harbor
