#include "rocks/database.h"

#include <rocksdb/compaction_filter.h>
#include <rocksdb/convenience.h>
#include <rocksdb/snapshot.h>

#include "rocks/flushed_rows.h"
#include "rocks/thread_role.h"
#include "rocks/tuning.h"
#include "state/large_rows.h"

namespace harbor {
namespace {

using rocksdb::Slice;

// Sorts before every row.
constexpr BytesView kAppliedKey = "@";
constexpr BytesView kFirstRowKey = "A";

constexpr Duration kPollInterval = 20ms;
constexpr size_t kDeletedRowsPerGap = 1000;
constexpr size_t kLargeValueBytes = 2 * kMiB;
constexpr size_t kMinManifestRollBytes = 256 * kKiB;
constexpr size_t kManifestRollBytesPerTable = 512;

// Small, since the manifest is part of the directory, which each takeover writes afresh. But
// RocksDB counts the list of tables against this, and rewrites a longer list at every change. The
// list has two keys for each table, so the manifest's present size matters too.
size_t ManifestRollBytes(const StoredFiles& stored) {
  const size_t present = stored.manifest ? stored.manifest->size() : 0;
  return std::max(kMinManifestRollBytes + kManifestRollBytesPerTable * stored.tables->All().size(),
                  present * 3 / 2);
}

class ExpiryFilter final : public rocksdb::CompactionFilter {
 public:
  explicit ExpiryFilter(WallMs time_ms) : time_ms_(time_ms) {}

  const char* Name() const override { return "ExpiryFilter"; }
  bool Filter(int, const Slice& key, const Slice& value, std::string*, bool*) const override {
    LoneRows::NoteRow(key.ToStringView(), value.size());
    return IsDroppable(key.ToStringView(), value.ToStringView(), time_ms_);
  }

 private:
  const WallMs time_ms_;
};

}  // namespace

// What the database knows of one snapshot. Few get a snapshot in RocksDB: while one exists,
// compaction cannot clear sequence numbers, and later rewrites the whole last level to do so.
struct Database::Reader {
  const Applied flushed;
  const uint64_t stores;
  std::atomic<const rocksdb::Snapshot*> pin = nullptr;  // Set before it is overtaken.
  std::atomic<bool> dropped = false;
};

class Database::ExpiryFilters final : public rocksdb::CompactionFilterFactory {
 public:
  explicit ExpiryFilters(Database& database) : database_(database) {}

  const char* Name() const override { return "ExpiryFilters"; }
  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context&) override {
    return std::make_unique<ExpiryFilter>(database_.ExpiryHorizon());
  }

 private:
  Database& database_;
};

class Database::Listener final : public rocksdb::EventListener {
 public:
  explicit Listener(FileBridge& bridge) : bridge_(bridge) {}

  // The pool's threads do nothing else, so the role stays.
  void OnCompactionBegin(rocksdb::DB*, const rocksdb::CompactionJobInfo&) override {
    thread_role = ThreadRole::kCompactor;
  }
  void OnBackgroundError(rocksdb::BackgroundErrorReason, rocksdb::Status* status) override {
    bridge_.Break(Error(Fault::kUnavailable, "a compaction failed: " + status->ToString()));
  }

 private:
  FileBridge& bridge_;
};

class Database::TableSnapshot final : public Snapshot {
 public:
  TableSnapshot(std::shared_ptr<Database> database, std::shared_ptr<Reader> reader)
      : database_(std::move(database)), reader_(std::move(reader)) {}
  ~TableSnapshot() override { reader_->dropped = true; }

  Applied applied() const override { return reader_->flushed; }

  std::optional<Bytes> Get(BytesView row_key) const override {
    const ScopedRole role(ThreadRole::kReader);
    std::optional<Bytes> value;
    CheckRead(TryGet(row_key, value));
    return value;
  }

  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    Walk(from, to, visit, nullptr);
  }

  void Walk(BytesView from, BytesView to, const RowVisitor& visit,
            const GapVisitor& gap) const override {
    from = std::max(from, kFirstRowKey);
    if (!to.empty() && to <= from) return;
    const auto open = database_->Use();
    const ScopedRole role(ThreadRole::kReader);
    const Slice end(to);
    rocksdb::ReadOptions options;
    if (!to.empty()) options.iterate_upper_bound = &end;
    const std::optional<BytesView> hash = FieldsPrefix(from);
    options.prefix_same_as_start = hash && !to.empty() && to <= PrefixEnd(*hash);
    options.total_order_seek = !options.prefix_same_as_start;
    if (gap) options.max_skippable_internal_keys = kDeletedRowsPerGap;
    uint64_t failures = failed_table_reads;
    std::unique_ptr<rocksdb::Iterator> row;
    ReadAtPin(options, [&](const rocksdb::ReadOptions& pinned) {
      row.reset(database_->db_->NewIterator(pinned));
    });
    for (Bytes start(from);;) {
      for (row->Seek(start); row->Valid() && failed_table_reads == failures; row->Next()) {
        if (!visit(row->key().ToStringView(), row->value().ToStringView())) return;
        failures = failed_table_reads;  // `visit` may have read too.
      }
      if (!row->status().IsIncomplete() || failed_table_reads != failures) break;
      CheckRead(row->GetProperty("rocksdb.iterator.internal-key", &start));
      if (!gap(start, kDeletedRowsPerGap)) return;
    }
    CheckRead(Distrusted(row->status(), failures));
  }

  FetchedRows GetMany(std::vector<Bytes> row_keys) const override {
    return GetManyFromTables(
        [this](BytesView key, std::optional<Bytes>& value) { return TryGet(key, value).ok(); },
        *database_->bridge_, *database_->helpers_, std::move(row_keys));
  }

 private:
  rocksdb::Status TryGet(BytesView row_key, std::optional<Bytes>& value) const {
    if (row_key < kFirstRowKey) return rocksdb::Status::OK();
    const std::shared_lock open(database_->open_mutex_);
    if (!database_->db_) return rocksdb::Status::ShutdownInProgress();
    const uint64_t failures = failed_table_reads;
    rocksdb::Status status;
    rocksdb::PinnableSlice row(&value.emplace());
    ReadAtPin({}, [&](const rocksdb::ReadOptions& options) {
      row.Reset();
      status = database_->db_->Get(options, database_->db_->DefaultColumnFamily(), row_key, &row);
    });
    if (status.ok() && row.IsPinned()) {
      LargeRowTurn::Await(row.size());
      value->assign(row.data(), row.size());
    }
    status = Distrusted(status, failures);
    if (!status.IsNotFound()) return status;
    value.reset();
    return rocksdb::Status::OK();
  }

  // Reads again if the pin appeared meanwhile, since the read may then have seen too much.
  template <class Read>
  void ReadAtPin(rocksdb::ReadOptions options, Read read) const {
    do {
      options.snapshot = reader_->pin;
      read(options);
    } while (options.snapshot != reader_->pin);
  }

  // An answer counts only if no read has failed since the count stood at `failures`.
  static rocksdb::Status Distrusted(const rocksdb::Status& status, uint64_t failures) {
    if (failed_table_reads == failures || status.IsIOError()) return status;
    return rocksdb::Status::IOError("a read failed");
  }

  static void CheckRead(const rocksdb::Status& status) {
    if (!status.ok()) Fail(Fault::kUnavailable, "cannot read a table: {}", status.ToString());
  }

  const std::shared_ptr<Database> database_;
  const std::shared_ptr<Reader> reader_;
};

Applied Database::Open(StoredFiles stored) {
  const ScopedRole role(ThreadRole::kOpener);
  const std::lock_guard lock(open_mutex_);
  bridge_->Check();
  options_.create_if_missing = !stored.manifest;
  options_.disable_auto_compactions = !stored.writable;
  options_.max_manifest_file_size = ManifestRollBytes(stored);
  options_.compaction_filter_factory = std::make_shared<ExpiryFilters>(*this);
  options_.sst_partitioner_factory = lone_rows_;
  options_.listeners.push_back(std::make_shared<Listener>(*bridge_));
  env_ = rocksdb::NewCompositeEnv(NewStoreFileSystem(bridge_, std::move(stored)));
  options_.env = env_.get();

  rocksdb::DB* db = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options_, kRocksFolder, &db);
  db_.reset(db);
  Check(status, status.IsIOError() ? Fault::kUnavailable : Fault::kCorrupt, "open the tables");
  bridge_->NoteOpened();
  lone_rows_->NoteTables(CountTables());
  return ReadApplied();
}

uint64_t Database::Property(const std::string& name) {
  std::string value;
  HARBOR_CHECK(db_->GetProperty("rocksdb." + name, &value));
  return std::stoull(value);
}

uint64_t Database::CountTables() {
  uint64_t tables = 0;
  for (int level = 0; level < options_.num_levels; ++level) {
    tables += Property(fmt::format("num-files-at-level{}", level));
  }
  return tables;
}

Applied Database::ReadApplied() {
  if (Property("live-sst-files-size") == 0) return {};
  Bytes record;
  const rocksdb::Status status = db_->Get({}, kAppliedKey, &record);
  Check(status, status.IsIOError() ? Fault::kUnavailable : Fault::kCorrupt,
        "read the tables' position");
  return UnpackVersioned<Applied>(kRowFormatVersion, "the log's state", record);
}

void Database::Store(const WriteBuffer::View& changes, std::shared_ptr<const Snapshot> tables,
                     Applied applied, FlushGates& gates, size_t largest_value) {
  const ScopedRole role(ThreadRole::kFlusher);
  const auto open = Use();
  compaction_backlog_ = Compacting() ? compaction_backlog_ + 1 : 0;
  AwaitCompaction();
  std::optional<ByteGate::Pass> pass;
  if (largest_value > kLargeValueBytes) pass.emplace(gates.large_flushes, largest_value);
  const std::unique_lock no_reclaim(reclaim_mutex_, std::try_to_lock);
  FlushWriter writer(FlushOptions(options_), gates.lone_tables);
  ChooseGear(WriteTables(writer, changes, std::move(tables), applied, no_reclaim.owns_lock()));
  lone_rows_->NoteTables(CountTables());
  ++stores_;
  PinOvertakenReaders();
  IngestTables(writer.paths());
  RemoveObsoleteTables();
}

// If a lookup or an ingestion is the last to let go of a table, RocksDB keeps the file until the
// next compaction. Enabling deletions makes it look now.
void Database::RemoveObsoleteTables() {
  Check(db_->DisableFileDeletions(), Fault::kUnavailable, "remove old tables");
  Check(db_->EnableFileDeletions(/*force=*/false), Fault::kUnavailable, "remove old tables");
}

void Database::IngestTables(const std::vector<std::string>& paths) {
  // Unless a snapshot exists, a database's first table gets sequence number 0. With a snapshot at 0
  // taken after that, compaction drops every row of that table.
  std::optional<rocksdb::ManagedSnapshot> force_numbering;
  if (db_->GetLatestSequenceNumber() == 0) force_numbering.emplace(db_.get());
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.failed_move_fall_back_to_copy = false;
  options.write_global_seqno = false;
  Check(db_->IngestExternalFile(paths, options), Fault::kUnavailable, "add a table");
}

void Database::AwaitCompaction() {
  while (Property("num-files-at-level0") >= kMaxLevel0Tables ||
         Property("estimate-pending-compaction-bytes") >= kMaxCompactionDebtBytes ||
         (LargeRowsPileUp() && Compacting())) {
    bridge_->Pause(kPollInterval);
  }
}

// Flushes go on beside a compaction, but stop short of making the next one due. Lone rows then move
// down first, or that one would rewrite them.
bool Database::LargeRowsPileUp() {
  if (Property("num-files-at-level0") * typical_row_bytes_ < kMaxLevel0RowBytes) return false;
  rocksdb::ColumnFamilyMetaData tree;
  db_->GetColumnFamilyMetaData(&tree);
  const uint64_t waiting = std::ranges::count_if(tree.levels[0].files, [](const auto& table) {
    return !table.being_compacted && table.largestkey != kAppliedKey;
  });
  return waiting * typical_row_bytes_ >= kMaxLevel0RowBytes / 2;
}

// A compaction stops being due when it starts, and can make another due as it ends.
bool Database::Compacting() {
  return Property("compaction-pending") > 0 || Property("num-running-compactions") > 0 ||
         Property("compaction-pending") > 0;
}

void Database::Settle() {
  const auto open = Use();
  // Level 0 holds most overwrites and deletes, and merging it costs the same at any data size.
  CountSettlers(+1);
  while (Compacting()) {
    bridge_->Pause(kPollInterval);
  }
  CountSettlers(-1);
  RemoveObsoleteTables();
  bridge_->AwaitRemovals();
}

void Database::Reclaim() {
  const auto open = Use();
  const std::lock_guard reclaiming(reclaim_mutex_);
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  Check(db_->CompactRange(options, nullptr, nullptr), Fault::kUnavailable, "rewrite the tables");
  bridge_->AwaitRemovals();
}

void Database::ChooseGear(uint64_t row_bytes) {
  const auto now = std::chrono::steady_clock::now();
  const auto since_last =
      std::chrono::duration_cast<Duration>(now - std::exchange(last_flush_, now));
  const int top_gear = TopGear(options_, typical_row_bytes_);
  const int gear = std::min(gearbox_.OnFlush(row_bytes, since_last), top_gear);
  // A log that compaction holds back never gets fast, but its tables pile up.
  const int piled = static_cast<int>(Property("num-files-at-level0")) / kLevel0Tables;
  const int threads = std::clamp(piled, gear, top_gear);

  const std::lock_guard lock(gear_mutex_);
  if (gear == gear_ && threads == threads_) return;
  gear_ = gear;
  threads_ = threads;
  ApplyGear();
}

void Database::CountSettlers(int change) {
  const std::lock_guard lock(gear_mutex_);
  settlers_ += change;
  ApplyGear();
}

void Database::ApplyGear() {
  const int tables = settlers_ > 0 ? 1 : gear_ * options_.level0_file_num_compaction_trigger;
  Check(db_->SetDBOptions({{"max_subcompactions", std::to_string(threads_)}}), Fault::kUnavailable,
        "tune compaction");
  Check(db_->SetOptions({{"level0_file_num_compaction_trigger", std::to_string(tables)}}),
        Fault::kUnavailable, "tune compaction");
}

uint64_t Database::WriteTables(FlushWriter& writer, const WriteBuffer::View& changes,
                               std::shared_ptr<const Snapshot> tables, Applied applied,
                               bool may_cut) {
  const auto check = [this](const rocksdb::Status& status) {
    Check(status, Fault::kUnavailable, "write a table");
  };
  check(writer.Add(kAppliedKey, PackVersioned(kRowFormatVersion, applied)));
  uint64_t bytes = 1;
  uint64_t squares = 0;
  const auto add = [&](BytesView key, RowLayer::Value value, bool may_stand_alone) {
    const uint64_t size = key.size() + (value ? value->size() : 0);
    const bool alone =
        may_cut && value && may_stand_alone && lone_rows_->FitsAlone(*db_, key, size);
    check(alone ? writer.AddAlone(key, *value) : writer.Add(key, value));
    bytes += size;
    squares += size * size;
  };
  const std::vector<Bytes> deleted_prefixes = VisitFlushedRows(changes, std::move(tables), add);
  typical_row_bytes_ = squares / bytes;
  for (const Bytes& prefix : deleted_prefixes) {
    check(writer.DeletePrefix(prefix));
  }
  check(writer.Finish());
  return bytes;
}

void Database::Close() {
  const std::lock_guard lock(open_mutex_);
  if (!db_) return;
  rocksdb::CancelAllBackgroundWork(db_.get(), /*wait=*/true);
  std::unique_lock readers_lock(readers_mutex_);
  const auto readers = std::exchange(readers_, {});
  readers_lock.unlock();
  for (const auto& reader : readers) {
    db_->ReleaseSnapshot(reader->pin);
  }
  db_.reset();
}

std::shared_lock<std::shared_mutex> Database::Use() {
  std::shared_lock lock(open_mutex_);
  if (!db_) Fail(Fault::kUnavailable, "the log's state is closed");
  return lock;
}

void Database::Check(const rocksdb::Status& status, Fault fault, std::string_view doing) const {
  if (status.ok()) return;
  bridge_->Check();  // The first failure says more, such as that the log was fenced.
  Fail(fault, "cannot {}: {}", doing, status.ToString());
}

std::shared_ptr<const Snapshot> Database::TakeSnapshot(Applied flushed, uint64_t stores) {
  const std::lock_guard lock(readers_mutex_);
  return std::make_shared<TableSnapshot>(shared_from_this(),
                                         readers_.emplace_back(new Reader{flushed, stores}));
}

// Also releases the pins of snapshots that are gone. They cannot do that themselves, as they may
// go on the loop, and RocksDB holds its lock across some reads.
void Database::PinOvertakenReaders() {
  std::unique_lock lock(readers_mutex_);
  const auto readers = readers_;
  lock.unlock();
  for (const auto& reader : readers) {
    if (reader->dropped) {
      db_->ReleaseSnapshot(reader->pin);
      const std::lock_guard erasing(readers_mutex_);
      std::erase(readers_, reader);
    } else if (reader->stores < stores_ && reader->pin == nullptr) {
      reader->pin = db_->GetSnapshot();
    }
  }
}

WallMs Database::ExpiryHorizon() {
  const std::lock_guard lock(readers_mutex_);
  std::optional<WallMs> earliest;
  for (const auto& reader : readers_) {
    const WallMs time_ms = reader->flushed.time_ms;
    if (!reader->dropped) earliest = std::min(earliest.value_or(time_ms), time_ms);
  }
  return earliest.value_or(0);
}

}  // namespace harbor
