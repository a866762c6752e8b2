#include "rocks/database.h"

#include <rocksdb/compaction_filter.h>
#include <rocksdb/convenience.h>
#include <rocksdb/sst_file_writer.h>

#include "rocks/thread_role.h"
#include "rocks/tuning.h"

namespace harbor {
namespace {

using rocksdb::Slice;

// Sorts before every row.
constexpr BytesView kAppliedKey = "@";
constexpr BytesView kFirstRowKey = "A";

constexpr size_t kMinManifestRollBytes = 256 * kKiB;
constexpr size_t kManifestRollBytesPerTable = 512;

class ExpiryFilter final : public rocksdb::CompactionFilter {
 public:
  explicit ExpiryFilter(WallMs time_ms) : time_ms_(time_ms) {}

  const char* Name() const override { return "ExpiryFilter"; }
  bool Filter(int, const Slice& key, const Slice& value, std::string*, bool*) const override {
    return IsDroppable(key.ToStringView(), value.ToStringView(), time_ms_);
  }

 private:
  const WallMs time_ms_;
};

}  // namespace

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
  TableSnapshot(std::shared_ptr<Database> database, const rocksdb::Snapshot* pin, Applied applied)
      : database_(std::move(database)), applied_(applied) {
    options_.snapshot = pin;
  }
  ~TableSnapshot() override { database_->Unpin(options_.snapshot); }

  Applied applied() const override { return applied_; }

  std::optional<Bytes> Get(BytesView row_key) const override {
    if (row_key < kFirstRowKey) return std::nullopt;
    const auto open = database_->Use();
    Bytes value;
    const rocksdb::Status status = database_->db_->Get(options_, row_key, &value);
    if (status.IsNotFound()) return std::nullopt;
    CheckRead(status);
    return value;
  }

  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    from = std::max(from, kFirstRowKey);
    if (!to.empty() && to <= from) return;
    const auto open = database_->Use();
    const Slice end(to);
    rocksdb::ReadOptions options = options_;
    if (!to.empty()) options.iterate_upper_bound = &end;
    const std::unique_ptr<rocksdb::Iterator> row(database_->db_->NewIterator(options));
    for (row->Seek(from); row->Valid(); row->Next()) {
      if (!visit(row->key().ToStringView(), row->value().ToStringView())) return;
    }
    CheckRead(row->status());
  }

 private:
  static void CheckRead(const rocksdb::Status& status) {
    if (!status.ok()) Fail(Fault::kUnavailable, "cannot read a table: {}", status.ToString());
  }

  const std::shared_ptr<Database> database_;
  const Applied applied_;
  rocksdb::ReadOptions options_;
};

std::shared_ptr<const Snapshot> Database::Open(StoredFiles stored) {
  const ScopedRole role(ThreadRole::kOpener);
  const std::lock_guard lock(open_mutex_);
  bridge_->Check();
  options_.create_if_missing = !stored.manifest;
  options_.disable_auto_compactions = !stored.writable;
  // The manifest is part of the directory, which each takeover writes afresh.
  options_.max_manifest_file_size =
      kMinManifestRollBytes + kManifestRollBytesPerTable * stored.tables.size();
  options_.compaction_filter_factory = std::make_shared<ExpiryFilters>(*this);
  options_.listeners.push_back(std::make_shared<Listener>(*bridge_));
  env_ = rocksdb::NewCompositeEnv(NewStoreFileSystem(bridge_, std::move(stored)));
  options_.env = env_.get();

  rocksdb::DB* db = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options_, kRocksFolder, &db);
  db_.reset(db);
  Check(status, status.IsIOError() ? Fault::kUnavailable : Fault::kCorrupt, "open the tables");
  return Pin(ReadApplied());
}

Applied Database::ReadApplied() {
  uint64_t table_bytes = 0;
  HARBOR_CHECK(db_->GetIntProperty("rocksdb.live-sst-files-size", &table_bytes));
  if (table_bytes == 0) return {};
  Bytes record;
  const rocksdb::Status status = db_->Get({}, kAppliedKey, &record);
  Check(status, status.IsIOError() ? Fault::kUnavailable : Fault::kCorrupt,
        "read the tables' position");
  return UnpackVersioned<Applied>(kRowFormatVersion, "the log's state", record);
}

std::shared_ptr<const Snapshot> Database::Store(const WriteBuffer::View& changes, Applied applied) {
  const ScopedRole role(ThreadRole::kFlusher);
  const auto open = Use();
  ReleaseUnpinned();
  AwaitCompaction();
  WriteTable(changes, applied);
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.failed_move_fall_back_to_copy = false;
  options.write_global_seqno = false;
  Check(db_->IngestExternalFile({kIncomingTable}, options), Fault::kUnavailable, "add a table");
  return Pin(applied);
}

void Database::AwaitCompaction() {
  while (true) {
    std::string level0_tables;
    uint64_t debt_bytes = 0;
    HARBOR_CHECK(db_->GetProperty("rocksdb.num-files-at-level0", &level0_tables));
    HARBOR_CHECK(db_->GetIntProperty("rocksdb.estimate-pending-compaction-bytes", &debt_bytes));
    if (std::stoul(level0_tables) < kMaxLevel0Tables && debt_bytes < kMaxCompactionDebtBytes) {
      return;
    }
    bridge_->Pause(20ms);
  }
}

void Database::WriteTable(const WriteBuffer::View& changes, Applied applied) {
  const auto check = [this](const rocksdb::Status& status) {
    Check(status, Fault::kUnavailable, "write a table");
  };
  rocksdb::SstFileWriter table({}, FlushOptions(options_), nullptr,
                               /*invalidate_page_cache=*/false);
  check(table.Open(kIncomingTable));
  check(table.Put(kAppliedKey, PackVersioned(kRowFormatVersion, applied)));
  for (const auto row = changes.Seek("", ""); row->valid(); row->Next()) {
    const RowLayer::Value value = row->value();
    check(value ? table.Put(row->key(), *value) : table.Delete(row->key()));
  }
  // These hide the rows of older tables, but not those of this one.
  for (const Bytes& prefix : changes.DeletedPrefixes()) {
    check(table.DeleteRange(prefix, PrefixEnd(prefix)));
  }
  check(table.Finish());
}

void Database::Close() {
  const std::lock_guard lock(open_mutex_);
  if (!db_) return;
  rocksdb::CancelAllBackgroundWork(db_.get(), /*wait=*/true);
  {
    const std::lock_guard pins_lock(pins_mutex_);
    for (const auto& [snapshot, time_ms] : std::exchange(pinned_, {})) {
      unpinned_.push_back(snapshot);
    }
  }
  ReleaseUnpinned();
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

std::shared_ptr<const Snapshot> Database::Pin(Applied applied) {
  const rocksdb::Snapshot* const snapshot = db_->GetSnapshot();
  const std::lock_guard lock(pins_mutex_);
  pinned_[snapshot] = applied.time_ms;
  return std::make_shared<TableSnapshot>(shared_from_this(), snapshot, applied);
}

void Database::Unpin(const rocksdb::Snapshot* snapshot) {
  const std::lock_guard lock(pins_mutex_);
  if (pinned_.erase(snapshot) > 0) unpinned_.push_back(snapshot);
}

void Database::ReleaseUnpinned() {
  std::unique_lock lock(pins_mutex_);
  const auto snapshots = std::exchange(unpinned_, {});
  lock.unlock();
  for (const rocksdb::Snapshot* snapshot : snapshots) {
    db_->ReleaseSnapshot(snapshot);
  }
}

WallMs Database::ExpiryHorizon() {
  const std::lock_guard lock(pins_mutex_);
  std::optional<WallMs> earliest;
  for (const auto& [snapshot, time_ms] : pinned_) {
    earliest = std::min(earliest.value_or(time_ms), time_ms);
  }
  return earliest.value_or(0);
}

}  // namespace harbor
