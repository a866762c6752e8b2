#include "log/rocks/database.h"

#include <rocksdb/compaction_filter.h>
#include <rocksdb/convenience.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/snapshot.h>

#include "log/rocks/flushed_rows.h"
#include "log/rocks/row_kinds.h"
#include "log/rocks/thread_role.h"
#include "log/rocks/tuning.h"
#include "log/state/large_rows.h"

namespace harbor {
namespace {

using rocksdb::Slice;

constexpr size_t kDeletedRowsPerGap = 1000;
constexpr size_t kMinManifestRollBytes = 256 * kKiB;
constexpr size_t kManifestRollBytesPerTable = 512;

// Small, since the manifest is part of the directory, which each takeover writes afresh. But
// RocksDB counts the list of tables against this, and rewrites a longer list in memory at every
// change. The list has two keys for each table, so the manifest's present size matters too.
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
    TableCuts::NoteRow(key.ToStringView(), value.size());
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

class Database::TableSnapshot final : public Snapshot, private SearchedSnapshot {
 public:
  TableSnapshot(std::shared_ptr<Database> database, std::shared_ptr<Reader> reader)
      : database_(std::move(database)), reader_(std::move(reader)) {}
  ~TableSnapshot() override { reader_->dropped = true; }

  Applied applied() const override { return reader_->flushed; }

  std::optional<Bytes> Get(BytesView row_key) const override {
    if (FetchedRows easy = fetcher_.GetEasy(row_key); !easy.empty()) {
      return std::move(easy.begin()->second);
    }
    // A flush that needs a patched row waits out failing reads, as it does for its own tables.
    const bool flushing = thread_role == ThreadRole::kFlusher;
    const ScopedRole role(flushing ? ThreadRole::kFlusher : ThreadRole::kReader);
    std::optional<Bytes> value;
    CheckRead(TryGet(row_key, value));
    return value;
  }

  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    Walk(from, to, visit, nullptr);
  }

  void Walk(BytesView from, BytesView to, const RowVisitor& visit,
            const GapVisitor& gap) const override {
    WalkIn(ScanOrder::kAscending, from, to, visit, gap);
  }
  void WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                const GapVisitor& gap) const override {
    HARBOR_CHECK(FieldsPrefix(from) && FieldsPrefix(from) == FieldsPrefix(to));
    WalkIn(ScanOrder::kDescending, from, to, visit, gap);
  }

  uint64_t EstimateRows(RowKind kind) const override {
    const auto open = database_->Use();
    const ScopedRole role(ThreadRole::kReader);
    rocksdb::TablePropertiesCollection tables;
    CheckRead(database_->db_->GetPropertiesOfAllTables(&tables));
    return EstimateRowsIn(tables, kind);
  }

  FetchedRows GetMany(std::vector<Bytes> row_keys) const override {
    return fetcher_.GetMany(std::move(row_keys));
  }
  FetchedRows GetCached(std::vector<Bytes> row_keys) const override {
    return fetcher_.GetCached(std::move(row_keys));
  }
  Task<FetchedRows> GetOnLoop(std::vector<Bytes> row_keys) const override {
    return fetcher_.GetOnLoop(LatestTree(), std::move(row_keys));
  }
  bool KnownAbsent(BytesView row_key) const override {
    const std::shared_ptr<const TreeSearch> tree = LatestTree();
    return tree && tree->RulesOut(row_key);
  }

 private:
  void WalkIn(ScanOrder order, BytesView from, BytesView to, const RowVisitor& visit,
              const GapVisitor& gap) const {
    from = std::max(from, kFirstRowKey);
    if (!to.empty() && to <= from) return;
    const auto open = database_->Use();
    const ScopedRole role(ThreadRole::kReader);
    const bool ascends = order == ScanOrder::kAscending;
    const Slice first(from);
    const Slice end(to);
    rocksdb::ReadOptions options;
    if (!ascends) options.iterate_lower_bound = &first;
    if (!to.empty()) options.iterate_upper_bound = &end;
    const std::optional<BytesView> hash = FieldsPrefix(from);
    options.prefix_same_as_start = hash && !to.empty() && to <= PrefixEnd(*hash);
    options.total_order_seek = !options.prefix_same_as_start;
    SkipTablesOfOtherKinds(from, to, options);
    if (gap) options.max_skippable_internal_keys = kDeletedRowsPerGap;
    const uint64_t& deletes_passed = rocksdb::get_perf_context()->internal_delete_skipped_count;
    const uint64_t before = deletes_passed;
    Iterate(options, ascends, ascends ? from : to, visit, gap);
    const uint64_t passed = deletes_passed - before;
    if (passed >= ScanWaste::kLeastRows && options.prefix_same_as_start && database_->compactor_) {
      database_->compactor_->NoteDeletedRows({Bytes(*hash), PrefixEnd(*hash)}, passed);
    }
  }

  void Iterate(const rocksdb::ReadOptions& options, bool ascends, BytesView from,
               const RowVisitor& visit, const GapVisitor& gap) const {
    uint64_t failures = failed_table_reads;
    std::unique_ptr<rocksdb::Iterator> row;
    ReadAtPin(options, [&](const rocksdb::ReadOptions& pinned) {
      row.reset(database_->db_->NewIterator(pinned));
    });
    for (Bytes start(from);;) {
      ascends ? row->Seek(start) : row->SeekForPrev(start);
      for (; row->Valid() && failed_table_reads == failures; ascends ? row->Next() : row->Prev()) {
        if (!visit(row->key().ToStringView(), row->value().ToStringView())) return;
        failures = failed_table_reads;  // `visit` may have read too.
      }
      if (!row->status().IsIncomplete() || failed_table_reads != failures) break;
      CheckRead(row->GetProperty("rocksdb.iterator.internal-key", &start));
      if (!gap(start, kDeletedRowsPerGap)) return;
    }
    CheckRead(Distrusted(row->status(), failures));
  }

  std::shared_ptr<const TreeSearch> LatestTree() const {
    const std::lock_guard lock(database_->readers_mutex_);
    return database_->tree_stores_ <= reader_->stores ? database_->tree_ : nullptr;
  }

  std::shared_ptr<const TreeSearch> Tree() const override {
    const std::shared_ptr<const TreeSearch> tree = LatestTree();
    if (!tree || tree->FiltersFit()) return tree;
    const std::shared_ptr<const TreeSearch> fitting = tree->WithFittingFilters();
    const std::lock_guard lock(database_->readers_mutex_);
    if (database_->tree_ == tree) database_->tree_ = fitting;
    return fitting;
  }

  bool GetHard(BytesView row_key, std::optional<Bytes>& value) const override {
    return TryGet(row_key, value).ok();
  }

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
    LargeRowTurn::Foresee(0);
    if (!status.ok()) Fail(Fault::kUnavailable, "cannot read a table: {}", status.ToString());
  }

  const std::shared_ptr<Database> database_;
  const std::shared_ptr<Reader> reader_;
  mutable RowFetcher fetcher_{*this, *database_->bridge_, *database_->helpers_};
};

Applied Database::Open(StoredFiles stored) {
  const ScopedRole role(ThreadRole::kOpener);
  const std::lock_guard lock(open_mutex_);
  bridge_->Check();
  options_.create_if_missing = !stored.manifest;
  const bool writable = stored.writable;
  options_.max_manifest_file_size = ManifestRollBytes(stored);
  options_.compaction_filter_factory = std::make_shared<ExpiryFilters>(*this);
  options_.sst_partitioner_factory = cuts_;
  tables_ = stored.tables;
  file_system_ = NewStoreFileSystem(bridge_, std::move(stored));
  env_ = rocksdb::NewCompositeEnv(file_system_);
  options_.env = env_.get();

  rocksdb::DB* db = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options_, kRocksFolder, &db);
  db_.reset(db);
  if (db_) ++helpers_->cache->logs;
  Check(status, status.IsIOError() ? Fault::kUnavailable : Fault::kCorrupt, "open the tables");
  bridge_->NoteOpened();
  const Applied applied = ReadApplied();
  if (writable) {
    compactor_.emplace(
        *db_, *bridge_, *cuts_, *large_merges_, shape_, [this] { return ExpiryHorizon(); },
        std::bind_front(&Database::NoteTree, this), gauges_);
  } else {
    rocksdb::ColumnFamilyMetaData tree;
    db_->GetColumnFamilyMetaData(&tree);
    NoteTree(tree);
  }
  return applied;
}

Applied Database::ReadApplied() {
  uint64_t table_bytes = 0;
  HARBOR_CHECK(db_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes));
  if (table_bytes == 0) return {};
  Bytes record;
  const rocksdb::Status status = db_->Get({}, kAppliedKey, &record);
  Check(status, status.IsIOError() ? Fault::kUnavailable : Fault::kCorrupt,
        "read the tables' position");
  return UnpackVersioned<Applied>(kRowFormatVersion, "the log's state", record);
}

void Database::Store(const WriteBuffer::View& changes, std::shared_ptr<const Snapshot> tables,
                     Applied applied, FlushGates& gates, size_t largest_value,
                     bool disks_are_full) {
  const ScopedRole role(ThreadRole::kFlusher);
  const auto open = Use();
  compactor_->BeforeFlush();
  const auto loan = bridge_->Borrow(gates.large_flushes, largest_value);
  FlushWriter writer(options_, *bridge_, gates.lone_tables);
  const Compactor::Flushed flushed =
      WriteTables(writer, changes, std::move(tables), applied, disks_are_full);
  ++stores_;
  RenewPins();
  IngestTables(writer.paths());
  compactor_->AfterFlush(flushed);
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

void Database::Settle() {
  const auto open = Use();
  compactor_->Settle();
  compactor_->RemoveObsoleteTables();
  bridge_->AwaitRemovals();
}

bool Database::Reclaim() {
  const auto open = Use();
  const bool is_complete = compactor_->Reclaim();
  compactor_->RemoveObsoleteTables();
  bridge_->AwaitRemovals();
  return is_complete;
}

bool Database::Purge() {
  {
    const auto open = Use();
    RenewPins();
  }
  if (!Reclaim()) return false;
  const auto open = Use();
  file_system_->StoreManifestAfresh();
  return true;
}

bool Database::HasSnapshotBefore(Position flushed) {
  const std::lock_guard lock(readers_mutex_);
  return std::ranges::any_of(readers_, [flushed](const auto& reader) {
    return !reader->dropped && reader->flushed.position < flushed;
  });
}

Compactor::Flushed Database::WriteTables(FlushWriter& writer, const WriteBuffer::View& changes,
                                         std::shared_ptr<const Snapshot> tables, Applied applied,
                                         bool disks_are_full) {
  const auto check = [this](const rocksdb::Status& status) {
    Check(status, Fault::kUnavailable, "write a table");
  };
  check(writer.Add(kAppliedKey, PackVersioned(kRowFormatVersion, applied)));
  uint64_t bytes = 1;
  uint64_t squares = 0;
  const auto add = [&](BytesView key, RowLayer::Value value, bool may_stand_alone) {
    const uint64_t size = key.size() + (value ? value->size() : 0);
    const bool alone = value && may_stand_alone && cuts_->FitsAlone(*db_, key, size);
    check(alone ? writer.AddAlone(key, *value) : writer.Add(key, value));
    bytes += size;
    squares += size * size;
  };
  const std::vector<Bytes> deleted_prefixes =
      VisitFlushedRows(changes, std::move(tables), add, disks_are_full);
  for (const Bytes& prefix : deleted_prefixes) {
    check(writer.DeletePrefix(prefix));
  }
  check(writer.Finish());
  return {.has_rows = squares > 0 || !deleted_prefixes.empty(),
          .table_bytes = writer.bytes(),
          .typical_row_bytes = squares / bytes};
}

void Database::Close() {
  const std::lock_guard lock(open_mutex_);
  if (!db_) return;
  rocksdb::CancelAllBackgroundWork(db_.get(), /*wait=*/true);
  compactor_.reset();
  std::unique_lock readers_lock(readers_mutex_);
  const auto readers = std::exchange(readers_, {});
  const auto tree = std::exchange(tree_, nullptr);
  readers_lock.unlock();
  for (const auto& reader : readers) {
    db_->ReleaseSnapshot(reader->pin);
  }
  db_.reset();
  --helpers_->cache->logs;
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

// One call at a time.
void Database::NoteTree(const rocksdb::ColumnFamilyMetaData& tree) {
  std::unique_lock lock(readers_mutex_);
  const std::shared_ptr<const TreeSearch> earlier = tree_;
  lock.unlock();
  auto search = std::make_shared<const TreeSearch>(tree, *tables_, helpers_->cache, earlier.get());
  lock.lock();
  tree_.swap(search);
  tree_stores_ = stores_;
  lock.unlock();
}

// Pins the snapshots that a Store is overtaking, and releases the pins of those that are gone. They
// cannot do that themselves, as they may go on the loop, and RocksDB holds its lock across some
// reads.
void Database::RenewPins() {
  const std::lock_guard renewing(pins_mutex_);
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
