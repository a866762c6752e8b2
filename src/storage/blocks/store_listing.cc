// Listing and removing copies, which must agree.

#include <ranges>

#include "storage/blocks/store.h"

namespace harbor {
namespace {

constexpr size_t kMaxTombstones = 16384;
constexpr size_t kRemovalsPerTurn = 16;
constexpr Duration kLongestListingWait = 5s;
// A reply for many logs takes no more of them after this long, or with this many copies.
constexpr Duration kPageTime = 2s;
constexpr size_t kPageCopies = 100'000;

}  // namespace

Task<Empty> Store::Delete(DeleteCopies request) {
  std::erase_if(request.copies, [&](const CopyId& id) { return id.epoch > request.epoch; });
  for (const CopyId& id : request.copies) {
    CheckEpoch(id.log, request.epoch);
  }
  const Future<> done;
  scope_.Spawn(RemoveAll(std::move(request.copies), done));
  co_await done.Get();
  co_return Empty{};
}

Task<> Store::Erase(LogId log) {
  const CopyList list = co_await List(log);
  std::vector<CopyId> ids;
  std::ranges::transform(list.copies, std::back_inserter(ids), &StoredCopy::id);
  const Future<> done;
  scope_.Spawn(RemoveAll(std::move(ids), done));
  co_await done.Get();
  const Mutex::Guard no_listing = co_await logs_[log].removing.Lock();
  co_await scheduler_.Run(Priority::kFlush, 0, [files = files_, log] {
    files->RemoveFolders(log);
    return Done{};
  });
}

Task<> Store::RemoveAll(std::vector<CopyId> ids, Future<> done) {
  for (const CopyId& id : ids) {
    open_tables_.Close(id);
    // An append that is still on its way must not bring the copy back.
    if (deleted_.insert(id).second) deleted_in_order_.push_back(id);
    if (deleted_in_order_.size() > kMaxTombstones) {
      deleted_.erase(deleted_in_order_.front());
      deleted_in_order_.pop_front();
    }
  }
  std::erase_if(ids, [this](const CopyId& id) { return !Find(id) && !resting_.MayHave(id); });
  Result<> result = Done{};
  for (auto next = ids.begin(); next != ids.end() && result.ok();) {
    std::vector<CopyId> some = {*next++};
    for (; next != ids.end() && next->log == some[0].log && some.size() < kRemovalsPerTurn;
         ++next) {
      some.push_back(*next);
    }
    result = co_await Try(Remove(std::move(some)));
  }
  done.Set(std::move(result));
}

// They are of one log.
Task<> Store::Remove(std::vector<CopyId> ids) {
  for (const CopyId& id : ids) {
    co_await AppendsFinished(id);
    KnownCopy* copy = Find(id);
    if (!copy) continue;
    copy->deleting = true;
    copy->appendable = false;
    JournalRecord record{.copy = id, .deletes = true};
    // If this fails, a replay may bring back an orphan, which its owner's sweep removes.
    if (copy->journaled) (void)co_await Try(journal_.Add(record));
  }
  KnownLog& log = logs_[ids.front().log];
  const Mutex::Guard turn = co_await log.removing.Lock();
  const std::vector<uint64_t> sizes =
      co_await scheduler_.Run(Priority::kFlush, 0, [files = files_, ballast = ballast_, ids] {
        std::vector<uint64_t> removed = files->Remove(ids);
        ballast->TakeBack();
        return removed;
      });
  for (size_t i = 0; i < ids.size(); ++i) {
    if (const auto copy = log.copies.extract(ids[i])) {
      space_.GiveBack(copy.mapped().stored);
    } else {
      resting_.NoteRemoved(ids[i].log, sizes[i]);
    }
  }
}

// After a restart every log's owner asks at once, and a long listing takes megabytes.
Task<Mutex::Guard> Store::AwaitTurnToList(LogId log) {
  if (resting_.QuickToList(log)) co_return nullptr;
  const Instant asked = Now();
  Mutex::Guard turn = co_await listing_.Lock();
  // Its caller is about to give up, and working for those would starve the rest.
  if (Now() - asked > kLongestListingWait) Fail(Fault::kUnavailable, "the disk is being listed");
  co_return turn;
}

Task<CopyList> Store::List(LogId id) {
  // The system may still have the names and sizes in its cache.
  if (reads_.failing()) Fail(Fault::kIo, "this disk can be neither written nor read");
  KnownLog& log = logs_[id];
  CopyList list{.incarnation = incarnation_, .table_bytes = resting_.TableBytes()};
  if (loaded_ && log.copies.empty() && !resting_.MayHaveAny(id)) co_return list;
  const Mutex::Guard only_listing = co_await AwaitTurnToList(id);
  const Mutex::Guard no_removals = co_await log.removing.Lock();

  // Only what was stored before the listing began can be missed in it.
  std::vector<StoredCopy> expected;
  for (const auto& [copy_id, copy] : log.copies) {
    if (copy.exists) expected.push_back({copy_id, copy.stored});
  }
  const auto found = co_await scheduler_.Run(Priority::kRead, 0, [files = files_, id] {
    CopyFiles::Lengths lengths = files->List({.log = id, .tables = true});
    lengths.merge(files->List({.log = id}));
    return lengths;
  });
  for (const StoredCopy& copy : expected) {
    const auto file = found.find(copy.id);
    if (file == found.end()) {
      NoteLoss(copy.id, std::nullopt);
    } else if (file->second < copy.length) {
      NoteLoss(copy.id, file->second);
    }
  }
  Adopt(log, found);
  list.copies = resting_.Count(id, found);
  for (const auto& [copy_id, copy] : log.copies) {
    if (copy.exists || found.contains(copy_id)) list.copies.push_back({copy_id, copy.stored});
  }
  std::ranges::sort(list.copies, {}, &StoredCopy::id);
  co_return list;
}

CopyList Store::Directories(LogId log) const {
  CopyList list{.incarnation = incarnation_};
  const auto known = logs_.find(log);
  if (known == logs_.end()) return list;
  for (const auto& [id, copy] : known->second.copies) {
    if (id.kind == StreamKind::kDirectory && copy.exists) list.copies.push_back({id, copy.stored});
  }
  return list;
}

std::vector<LogId> Store::Logs() {
  std::vector<LogId> logs;
  for (const auto& [id, log] : logs_) {
    if (!log.copies.empty() || resting_.MayHaveAny(id)) logs.push_back(id);
  }
  return logs;
}

Task<std::vector<CopyList>> Store::ListSome(std::vector<LogId> logs) {
  const Instant end = Now() + kPageTime;
  std::vector<CopyList> lists;
  size_t copies = 0;
  for (const LogId log : logs) {
    auto list = co_await Try(List(log));
    if (!list.ok() && !lists.empty()) break;
    copies += lists.emplace_back(std::move(*list)).copies.size();
    if (Now() >= end || copies >= kPageCopies) break;
  }
  co_return lists;
}

Task<CopySummary> Store::Summarize(SummarizeCopies request) {
  CheckEpoch(request.first, request.epoch);
  for (const auto& [id, log] : logs_) {
    CheckEpoch(id, request.epoch);
  }
  RequireGeneration(GenerationOf(request.epoch));
  if (!loaded_ || reads_.failing()) Fail(Fault::kIo, "this disk cannot be listed");
  const Instant end = Now() + kPageTime;
  CopySummary summary;
  for (const LogId log : Logs()) {
    if (log < request.first) continue;
    summary.next = log;
    if (Now() >= end) co_return summary;
    co_await AllAppendsFinished(log);
    auto list = co_await Try(List(log));
    if (list.Is(Fault::kUnavailable)) co_return summary;
    if (!list.ok()) {
      summary.unlisted.push_back(log);
      continue;
    }
    std::set<StreamKind> kinds;
    for (const auto& [id, length] : list->copies | std::views::reverse) {
      const bool is_latest = kinds.insert(id.kind).second;
      if (is_latest || id.kind == StreamKind::kDirectory) summary.copies.push_back(id);
    }
  }
  summary.next.reset();
  co_return summary;
}

Task<> Store::AllAppendsFinished(LogId log) {
  std::vector<CopyId> busy;
  for (const auto& [id, copy] : logs_[log].copies) {
    if (copy.finished < copy.turns) busy.push_back(id);
  }
  for (const CopyId& id : busy) {
    co_await AppendsFinished(id);
  }
}

// Takes in log and directory files that this incarnation did not write. Even a deleted one may
// be there: a late replay can bring it back, and one that was not yet known is not removed.
void Store::Adopt(KnownLog& log, const CopyFiles::Lengths& found) {
  for (const auto& [id, length] : found) {
    if (IsTable(id)) continue;
    KnownCopy& copy = log.copies[id];
    if (copy.turns > 0 || (copy.exists && length <= copy.stored)) continue;
    space_.Take(length - copy.stored);
    copy = {.accepted = length, .stored = length, .exists = true};
  }
}

}  // namespace harbor
