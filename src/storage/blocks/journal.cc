#include "storage/blocks/journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace harbor {
namespace {

// Above this, writing the bytes twice costs more than a sync of their own.
constexpr size_t kMaxJournaledBytes = 128 * kKiB;
// How long a lap may get while the other side is being freed: for each copy there, and in all.
constexpr size_t kStretchBytesPerCopy = 16 * kKiB;
constexpr size_t kMaxStretchedBytes = 16 * kMiB;
// A lap with more copies than this is longer in proportion.
constexpr size_t kCopiesPerLap = 32;
constexpr Duration kRetryPause = 1s;
// So many syncs may come in a burst, so that a light load never waits.
constexpr int kBurstSyncs = 8;
// A sync that takes this many intervals is a stall, after which syncs are spaced for a while.
constexpr int kStallIntervals = 10;
constexpr Duration kSpacingTime = 2min;

size_t CostOf(const JournalRecord& record) { return record.bytes.size() + kJournalRecordOverhead; }

}  // namespace

Task<> Journal::Recover() {
  if (recovered_) co_return;
  const Result<> replayed = co_await Try(
      Blocking([files = files_, bytes = journal_bytes_] { RecoverJournal(*files, bytes); }));
  if (replayed.ok()) {
    recovered_ = true;
    sides_.fill({State::kFree});
  } else if (!patched_) {
    co_await Blocking([files = files_] { PatchFromJournal(*files); });
    patched_ = true;
    spdlog::warn("cannot replay the block journal yet: {}", replayed.error().what());
  }
}

bool Journal::Takes(size_t size) const {
  return size <= kMaxJournaledBytes && size + kJournalRecordOverhead <= journal_bytes_ / 4;
}

Task<Done> Journal::Add(JournalRecord& record) {
  const Instant now = Now();
  const Future<> stored;
  waiting_.push_back({&record, stored});
  if (record.copy.kind == StreamKind::kLog) arrivals_.Note(record.copy.log, now);
  arrived_.Notify();
  if (!writing_) scope_.Spawn(WriteGroups(now));
  return stored.Get();
}

bool Journal::Holds(const CopyId& copy) const {
  return std::ranges::any_of(sides_, [&](const Side& side) { return side.unsynced.Has(copy); });
}

void Journal::Distrust() {
  for (Side& side : sides_) {
    if (side.state != State::kFree) side.distrusted = true;
  }
}

Task<> Journal::CheckFiles() {
  const auto found = co_await Try(
      Blocking([files = files_, side = current_] { files->disk().OpenToRead(JournalPath(side)); }));
  if (!found.Is(Fault::kNotFound)) co_return;
  removed_ = true;
  (void)co_await Try(Blocking([files = files_] { files->disk().MakeFolder(kBlocksFolder); }));
}

Task<> Journal::WriteGroups(Instant first) {
  writing_ = true;
  // Appends that arrived together with the first share its sync.
  const Future<> turn;
  Loop::current->Post([turn] { turn.Set(Done{}); });
  co_await turn.Get();
  co_await AwaitLogsDue(first);

  while (!waiting_.empty()) {
    co_await AwaitTurnToSync();
    if (std::exchange(removed_, false) || CostOf(*waiting_.front().record) > Room()) EndLap();
    if (lap_ || co_await StartLap()) {
      co_await WriteGroup();
      continue;
    }
    for (const Waiting& waiting : std::exchange(waiting_, {})) {
      waiting.stored.Set(Error(Fault::kIo, "the block journal cannot be reused yet"));
    }
  }
  writing_ = false;
}

// Otherwise the logs of one tick take two syncs, and most wait for both.
Task<> Journal::AwaitLogsDue(Instant first) {
  const auto hurried = [this](const Waiting& waiting) {
    const CopyId& copy = waiting.record->copy;
    return copy.kind != StreamKind::kLog || arrivals_.Hurried(copy.log);
  };
  const Instant latest = first + arrivals_.most_late();
  while (Now() < latest && std::ranges::none_of(waiting_, hurried) && arrivals_.AwaitsMore(first)) {
    co_await arrived_.Wait(latest);
  }
}

// A disk with a budget of operations stalls for tens of milliseconds once that is spent. One that
// has done so gets fewer syncs, each shared by more logs.
Task<> Journal::AwaitTurnToSync() {
  // A log has one commit in flight, so one that is alone has nothing to wait for.
  const bool several_logs = std::ranges::any_of(
      waiting_, [this](const Waiting& waiting) { return waiting.record->copy.log != last_log_; });
  if (several_logs && Now() < spaced_until_ && Now() < next_sync_) co_await SleepUntil(next_sync_);
  next_sync_ = std::clamp(next_sync_, Now() - kBurstSyncs * sync_interval_, Now()) + sync_interval_;
}

// Freeing a side takes a sync for each of its copies, so seconds for hundreds of logs on a busy
// disk. Rather than wait for that, the lap outgrows its file, and so shares those syncs more
// widely. It also does so that those syncs cost no more for each byte with many logs than with few.
size_t Journal::Room() const {
  const Side& other = sides_[1 - current_];
  const size_t syncing = other.state == State::kSyncing ? other.unsynced.size() : 0;
  const size_t to_sync = tails_allowed_ ? sides_[current_].unsynced.size() : 0;
  const size_t usual = std::min(to_sync * journal_bytes_ / kCopiesPerLap, kMaxStretchedBytes);
  const size_t limit = std::max({journal_bytes_, syncing > 0 ? 2 * usual : usual,
                                 std::min(syncing * kStretchBytesPerCopy, kMaxStretchedBytes)});
  return limit - std::min(limit, lap_bytes_);
}

Task<bool> Journal::StartLap() {
  Side& next = sides_[1 - current_];
  while (next.state == State::kSyncing) {
    co_await side_changed_.Wait();
  }
  if (next.state == State::kStuck) co_return false;
  current_ = 1 - current_;
  next.state = State::kWriting;
  lap_ = Lap{.id = Random()};
  lap_bytes_ = 0;
  co_return true;
}

void Journal::EndLap() {
  if (std::exchange(lap_, std::nullopt)) scope_.Spawn(Free(current_));
}

Task<> Journal::WriteGroup() {
  std::vector<Waiting> group;
  const auto records = std::make_shared<std::vector<JournalRecord>>();
  while (!waiting_.empty() && (group.empty() || CostOf(*waiting_.front().record) <= Room())) {
    JournalRecord& record = *waiting_.front().record;
    lap_bytes_ += CostOf(record);
    sides_[current_].unsynced.Note(record);
    last_log_ = record.copy.log;
    records->push_back(std::move(record));
    group.push_back(std::move(waiting_.front()));
    waiting_.pop_front();
  }

  const Instant start = Now();
  auto errors = co_await Try(Store(records));
  if (Now() - start > kStallIntervals * sync_interval_) spaced_until_ = Now() + kSpacingTime;
  if (!errors.ok()) EndLap();
  for (size_t i = 0; i < group.size(); ++i) {
    if (errors.ok() && !errors->contains(i)) {
      group[i].stored.Set(Done{});
      continue;
    }
    *group[i].record = std::move((*records)[i]);
    group[i].stored.Set(errors.ok() ? errors->at(i) : errors.error());
  }
}

// Yields the error of each record whose copy failed, by its place. If this throws, the lap is over.
Task<std::map<size_t, Error>> Journal::Store(
    std::shared_ptr<const std::vector<JournalRecord>> records) {
  Lap& lap = *lap_;
  if (!lap.file) {
    lap.file = co_await Blocking([files = files_, side = current_, bytes = journal_bytes_] {
      return OpenSide(files->disk(), side, bytes);
    });
  }
  lap.in_page += EncodeGroup(lap.id, *records);
  Task<Done> write = lap.file->Write(lap.page, lap.in_page);
  const size_t filled = lap.in_page.size() - lap.in_page.size() % SyncedFile::kPageBytes;
  lap.page += filled;
  lap.in_page.erase(0, filled);

  CopyTails& tails = files_->tails();
  std::vector<size_t> to_write;
  for (size_t place = 0; place < records->size(); ++place) {
    const JournalRecord& record = (*records)[place];
    if (record.deletes) continue;
    if (tails_allowed_ && tails.Extend(record.copy, record.offset, record.bytes)) continue;
    to_write.push_back(place);
  }
  std::map<size_t, Error> errors;
  if (!to_write.empty()) {
    errors = co_await Blocking(
        [files = files_, records, to_write] { return WriteToCopies(*files, *records, to_write); });
  }
  co_await write;
  for (const size_t place : to_write) {
    const JournalRecord& record = (*records)[place];
    // Only a log's copy takes many appends, and it is seldom read meanwhile.
    if (record.copy.kind != StreamKind::kLog || record.offset == 0 || errors.contains(place))
      continue;
    tails.Begin(record.copy, record.offset + record.bytes.size());
  }
  co_return errors;
}

Task<> Journal::Free(size_t side) {
  Side& freed = sides_[side];
  freed.state = State::kSyncing;
  auto synced = co_await Try(
      Blocking([files = files_, unsynced = freed.unsynced] { unsynced.Sync(*files); }));
  if (!synced.ok()) {
    spdlog::warn("cannot sync the copies in the block journal: {}", synced.error().what());
    Distrust();
  }
  if (files_->written().TakeOverflow()) Distrust();
  while (std::exchange(freed.distrusted, false)) {
    synced = co_await Try(Blocking([files = files_, side] { RewriteCopies(*files, side); }));
    if (synced.ok()) continue;
    freed.state = State::kStuck;
    side_changed_.Notify();
    Distrust();
    co_await Sleep(kRetryPause);
  }
  freed = {State::kFree};
  side_changed_.Notify();
}

}  // namespace harbor
