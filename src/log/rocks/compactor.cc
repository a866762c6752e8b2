#include "log/rocks/compactor.h"

#include <rocksdb/version.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "log/rocks/table_files.h"
#include "log/rocks/thread_role.h"
#include "log/rocks/tuning.h"

namespace harbor {
namespace {

// CompactFiles answers Aborted if it meets another compaction's tables or output. Our merges never
// share a level, and it waits for ingestions, so that would be a bug and is treated as a failure.
static_assert(ROCKSDB_MAJOR == 7 && ROCKSDB_MINOR < 10,
              "from RocksDB 7.10 an ingestion aborts a merge, which must then be tried again");

using Cleaning = MergePlan::Cleaning;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kLongestRest = 10s;

// Compaction is late from the first of each pair, and as late as can be at the second.
constexpr std::pair<double, double> kLateLevel0Tables = {20, 56};
constexpr std::pair<double, double> kLateRuns = {24, 44};
// With no free level on top, level 0 has to wait. But a tree that was made with fewer levels starts
// so, and must still take writes while it moves down.
constexpr std::pair<double, double> kLateTopLevel = {20, -8};
constexpr size_t kMaxLevel0Tables = 64;
// A merge holds a row of each input, twice.
constexpr uint64_t kMaxRowBytesInAMerge = 80 * kMiB;

// A flush pays for a look at tables of this many times its size, and at a few however small it is.
constexpr uint64_t kProbedBytesFactor = 24;
constexpr uint64_t kLeastProbesForAFlush = 4;
constexpr uint64_t kMostProbesAllowed = 64;
// Less is not worth a sweep.
constexpr uint64_t kLeastDeadBytes = 256 * kKiB;

double Between(std::pair<double, double> range, size_t value) {
  return std::clamp((value - range.first) / (range.second - range.first), 0.0, 1.0);
}

// What RocksDB's pools carry. Destroying it says that the job is over, whether it ran or not.
struct Job {
  ~Job() { on_end(); }

  std::function<void()> work;
  std::function<void()> on_end;
};

}  // namespace

Compactor::Compactor(rocksdb::DB& db, FileBridge& bridge, TableCuts& cuts,
                     ThreadCredit& large_merges, TreeShape shape, std::function<WallMs()> horizon,
                     TreeListener on_tree, Gauges& gauges)
    : db_(db),
      bridge_(bridge),
      cuts_(cuts),
      large_merges_(large_merges),
      shape_(shape),
      horizon_(std::move(horizon)),
      on_tree_(std::move(on_tree)),
      gauges_(gauges),
      plan_(shape, db.GetDBOptions().max_background_compactions) {
  const std::lock_guard lock(mutex_);
  StartWork();
}

Compactor::~Compactor() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  db_.GetEnv()->UnSchedule(this, rocksdb::Env::HIGH);
  db_.GetEnv()->UnSchedule(this, rocksdb::Env::LOW);
  lock.lock();
  job_ended_.wait(lock, [this] { return jobs_ == 0; });
}

void Compactor::BeforeFlush() {
  std::unique_lock lock(mutex_);
  gauges_.backlog = merges_ > 0 ? gauges_.backlog + 1 : 0;
  refused_since_flush_ = false;
  WaitWhile(lock, [this] { return MustFlushWait(); });
}

bool Compactor::MustFlushWait() const {
  // The room that merges lack may be in the log, which only a flush frees.
  if (refused_since_flush_) return false;
  if (tree_[0].size() >= kMaxLevel0Tables) return true;
  // A probe keeps the tables that it began with, and flushes of large rows soon replace them all.
  const uint64_t beside_probe = flushes_ - probe_began_at_.value_or(flushes_);
  if (beside_probe * typical_row_bytes_ >= kMaxRowBytesInAMerge / 4) return true;
  if (merges_ == 0 || tree_[0].size() * typical_row_bytes_ < kMaxRowBytesInAMerge) return false;
  // Flushes of large rows go on beside a merge, until the next one has its share of them.
  const auto waiting = std::ranges::count_if(
      tree_[0].begin(), tree_[0].end() - std::min(level0_tables_merging_, tree_[0].size()),
      [](const TreeTable& table) { return table.last_key != kAppliedKey; });
  return waiting * typical_row_bytes_ >= kMaxRowBytesInAMerge / 2;
}

void Compactor::AfterFlush(Flushed flushed) {
  RemoveObsoleteTables();
  const std::lock_guard lock(mutex_);
  ++flushes_;
  flushed_since_cleaning_ += flushed.table_bytes;
  plan_.NoteFlush(flushed.table_bytes);
  if (flushed.has_rows) last_flush_with_rows_ = flushes_;
  typical_row_bytes_ = flushed.typical_row_bytes;
  recent_row_bytes_ = std::max(typical_row_bytes_, recent_row_bytes_ - recent_row_bytes_ / 64);
  plan_.LimitRunsInAMerge(std::max<uint64_t>(2, kMaxRowBytesInAMerge / (recent_row_bytes_ + 1)));
  const uint64_t probes = std::max(kLeastProbesForAFlush,
                                   kProbedBytesFactor * flushed.table_bytes / shape_.table_bytes);
  probes_allowed_ = std::min(probes_allowed_ + probes, kMostProbesAllowed);
  may_clean_ = true;
  StartWork();
}

void Compactor::NoteDeletedRows(KeyRange collection, uint64_t rows) {
  const std::lock_guard lock(mutex_);
  if (!scan_waste_.Add(collection, rows, tree_) || plan_.cleaning() != Cleaning::kNone) return;
  scan_waste_.Forget(collection);
  plan_.CleanRange(std::move(collection));
  StartWork();
}

void Compactor::Settle() {
  std::unique_lock lock(mutex_);
  // A merge under way keeps rows for snapshots that have ended since, and would be cleaned too
  // late.
  const uint64_t flushes = flushes_;
  WaitWhile(lock, [&] { return jobs_ > 0 && flushes_ == flushes; });
  // Level 0 holds most overwrites and deletes, and merging it costs the same at any data size.
  plan_.DrainLevel0();
  ++flushes_;  // So that no table counts as new.
  probes_allowed_ = kMostProbesAllowed;
  may_clean_ = true;
  snapshot_at_last_cleaning_ = 0;
  StartWork();
  WaitWhile(lock, [this] { return jobs_ > 0; });
}

bool Compactor::Reclaim() {
  std::unique_lock lock(mutex_);
  const uint64_t omissions = plan_.omissions();
  plan_.Clean(Cleaning::kEverySlice);
  // A probe keeps the tables that it began with, whose room the next merge needs. No other starts.
  WaitWhile(lock, [this] { return probing_ && plan_.cleaning() == Cleaning::kEverySlice; });
  StartWork();
  WaitWhile(lock, [this] { return plan_.cleaning() == Cleaning::kEverySlice; });
  return plan_.omissions() == omissions;
}

// If a lookup or an ingestion is the last to let go of a table, RocksDB keeps the file until the
// next compaction. Enabling deletions makes it look now.
void Compactor::RemoveObsoleteTables() {
  // While a thread is between the two calls no table goes, so flushes must not pass it.
  const std::lock_guard lock(removing_mutex_);
  HARBOR_CHECK(db_.DisableFileDeletions().ok() && db_.EnableFileDeletions(/*force=*/false).ok());
}

void Compactor::WaitWhile(std::unique_lock<std::mutex>& lock,
                          const std::function<bool()>& condition) {
  for (bridge_.Check(); condition(); bridge_.Check()) {
    job_ended_.wait_for(lock, kPollInterval);
  }
}

void Compactor::StartWork() {
  ReadTree();
  CleanIfWasteful();
  while (const std::optional<Merge> merge = plan_.Next(tree_)) {
    StartMerge(*merge);
  }
  StartProbe();
  const auto has_tables = [](const Level& level) { return !level.empty(); };
  const size_t runs = std::ranges::count_if(tree_, has_tables);
  const size_t top = std::find_if(tree_.begin() + 1, tree_.end(), has_tables) - tree_.begin();
  gauges_.lateness = std::max({Between(kLateLevel0Tables, tree_[0].size()),
                               Between(kLateRuns, runs), Between(kLateTopLevel, top)});
}

void Compactor::ReadTree() {
  rocksdb::ColumnFamilyMetaData stored;
  db_.GetColumnFamilyMetaData(&stored);
  on_tree_(stored);
  const WallMs horizon_ms = horizon_();
  auto earlier = std::exchange(probes_, {});
  tree_.assign(kLevels, {});
  for (auto& level : stored.levels) {
    for (auto& file : level.files) {
      Probe& probe = probes_[file.file_number] = {.flush = flushes_};
      if (auto known = earlier.extract(file.file_number)) probe = std::move(known.mapped());
      const double dead_share = probe.fates ? probe.fates->DeadShare(horizon_ms) : 0;
      tree_[level.level].push_back({file.file_number, file.smallestkey, file.largestkey, file.size,
                                    static_cast<uint64_t>(dead_share * file.size)});
    }
  }
  stored_bytes_ = stored.size;
  cuts_.NoteTables(stored.file_count);
}

void Compactor::CleanIfWasteful() {
  if (!may_clean_ || plan_.cleaning() != Cleaning::kNone) return;
  if (!MergePlan::IsWasteful(tree_, kLeastDeadBytes)) return;
  // What a snapshot kept through one sweep it keeps through the next, so new rows must pay for
  // that.
  uint64_t snapshot = 0;
  HARBOR_CHECK(db_.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &snapshot));
  if (snapshot != 0 && snapshot == snapshot_at_last_cleaning_ &&
      flushed_since_cleaning_ < stored_bytes_ / 8) {
    return;
  }
  flushed_since_cleaning_ = 0;
  snapshot_at_last_cleaning_ = snapshot;
  may_clean_ = false;
  plan_.Clean(Cleaning::kDeadSlices);
}

void Compactor::StartMerge(const Merge& merge) {
  cuts_.Prepare(tree_, merge);
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // As the database's.
  options.max_subcompactions = 1;
  const bool of_level0 = merge.from_level == 0;
  if (of_level0) {
    level0_tables_merging_ = merge.tables.size();
    options.max_subcompactions =
        std::clamp<int>(merge.tables.size() / kLevel0Tables, 1,
                        MostMergeThreads(db_.GetOptions(), recent_row_bytes_));
  }
  ++merges_;
  const size_t row_bytes = recent_row_bytes_;
  // Level 0 has threads of its own, so that it never waits for a long slice. It needs level 1.
  StartJob(merge.from_level <= 1 ? rocksdb::Env::HIGH : rocksdb::Env::LOW, [=, this] {
    std::vector<std::string> paths;
    std::ranges::transform(merge.tables, std::back_inserter(paths), TablePath);
    ThreadCredit::Loan turn = bridge_.Borrow(large_merges_, row_bytes);
    const auto began = std::chrono::steady_clock::now();
    const rocksdb::Status status = db_.CompactFiles(options, paths, merge.to_level);
    turn.reset();
    if (!status.ok()) GiveWay(status, began);
    const std::lock_guard lock(mutex_);
    --merges_;
    if (of_level0) level0_tables_merging_ = 0;
    refused_since_flush_ |= !status.ok();
    status.ok() ? plan_.Finished(merge) : plan_.FoundNoRoom(merge);
    StartWork();
  });
}

// Throws unless the merge only lacked room. It then rests, so that other logs can use the space
// that it gave back.
void Compactor::GiveWay(const rocksdb::Status& failure,
                        std::chrono::steady_clock::time_point began) {
  if (!IsLackOfRoom(failure)) {
    Fail(Fault::kUnavailable, "a compaction failed: {}", failure.ToString());
  }
  spdlog::info("a compaction does not fit on the disks, and will go on in smaller steps");
  const auto tried_for =
      std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
  bridge_.Pause(std::min(tried_for / 2, kLongestRest));
}

// Takes the table that was looked at longest ago, unless it is new or nothing was written since.
void Compactor::StartProbe() {
  if (probing_ || probes_allowed_ == 0 || plan_.cleaning() == Cleaning::kEverySlice) return;
  const TreeTable* stalest = nullptr;
  int its_level = 0;
  for (int level = 1; level < kLevels; ++level) {
    for (const TreeTable& table : tree_[level]) {
      const Probe& probe = probes_.at(table.number);
      if (probe.flush >= (probe.fates ? last_flush_with_rows_ : flushes_)) continue;
      if (stalest != nullptr && probes_.at(stalest->number).flush <= probe.flush) continue;
      stalest = &table;
      its_level = level;
    }
  }
  if (stalest == nullptr) return;
  probing_ = true;
  --probes_allowed_;
  StartJob(rocksdb::Env::HIGH, [this, table = *stalest, its_level, flush = flushes_] {
    std::unique_lock lock(mutex_);
    probe_began_at_ = flushes_;
    lock.unlock();
    SampleFates fates = LookUpSamples(db_, table, its_level);
    RemoveObsoleteTables();
    lock.lock();
    probing_ = false;
    probe_began_at_.reset();
    probes_[table.number] = {flush, std::move(fates)};
    StartWork();
  });
}

void Compactor::StartJob(rocksdb::Env::Priority pool, std::function<void()> work) {
  if (stopping_) return;
  ++jobs_;
  const auto run = [this, work = std::move(work)] {
    const ScopedRole role(ThreadRole::kCompactor);
    try {
      bridge_.Check();
      work();
    } catch (const Error& error) {
      bridge_.Break(error);
    }
  };
  db_.GetEnv()->Schedule([](void* job) { std::unique_ptr<Job>(static_cast<Job*>(job))->work(); },
                         new Job{run, [this] { EndJob(); }}, pool, this,
                         [](void* job) { delete static_cast<Job*>(job); });
}

void Compactor::EndJob() {
  const std::lock_guard lock(mutex_);
  --jobs_;
  job_ended_.notify_all();
}

}  // namespace harbor
