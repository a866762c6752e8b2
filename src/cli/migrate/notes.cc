#include "cli/migrate/notes.h"

#include <rocksdb/db.h>
#include <rocksdb/write_batch.h>

namespace harbor::migrate {
namespace {

constexpr uint8_t kVersion = 1;
constexpr const char* kPassesRow = "a";
constexpr const char* kSourceRow = "b";
constexpr const char* kKeyPrefix = "k";

void Require(const rocksdb::Status& status) {
  if (!status.ok()) Fail(Fault::kIo, "the import's notes: {}", status.ToString());
}

template <class Record>
Record Load(rocksdb::DB& db, const char* row) {
  Bytes stored;
  const rocksdb::Status status = db.Get({}, row, &stored);
  if (status.IsNotFound()) return {};
  Require(status);
  return UnpackVersioned<Record>(kVersion, "the import's notes", stored);
}

void Store(rocksdb::DB& db, const char* row, const auto& record) {
  rocksdb::WriteOptions synced;
  synced.sync = true;
  Require(db.Put(synced, row, PackVersioned(kVersion, record)));
}

}  // namespace

Notes::Summary Notes::Peek(const std::filesystem::path& folder,
                           const std::optional<CipherKey>& key) {
  const std::shared_ptr<rocksdb::Env> env = EnvForNotes(folder, key);
  rocksdb::Options options;
  options.env = env.get();
  rocksdb::DB* opened = nullptr;
  if (!rocksdb::DB::OpenForReadOnly(options, folder, &opened).ok()) return {};
  const std::unique_ptr<rocksdb::DB> db(opened);
  const auto passes = Load<Passes>(*db, kPassesRow);
  return {Load<SourceRecord>(*db, kSourceRow).lineage, passes.finished == passes.last};
}

Notes::Notes(const std::filesystem::path& folder, std::optional<CipherKey> key)
    : key_(std::move(key)), env_(EnvForNotes(folder, key_)) {
  constexpr uint64_t kCacheMiB = 256;
  rocksdb::Options options;
  options.OptimizeForPointLookup(kCacheMiB);
  options.create_if_missing = true;
  options.keep_log_file_num = 1;
  options.env = env_.get();
  // RocksDB does not encrypt its own log, which may name keys.
  if (key_) options.info_log_level = rocksdb::HEADER_LEVEL;
  // Each thread has its own keys, so none need wait for another's writes.
  options.unordered_write = true;
  options.enable_write_thread_adaptive_yield = false;
  rocksdb::DB* opened = nullptr;
  if (const rocksdb::Status status = rocksdb::DB::Open(options, folder, &opened); !status.ok()) {
    Fail(Fault::kIo, "cannot open the notes, which only one import at a time may use: {}",
         status.ToString());
  }
  db_.reset(opened);
  passes_ = Load<Passes>(*db_, kPassesRow);
  source_ = Load<SourceRecord>(*db_, kSourceRow);
  // The counts can then tell nothing new about the time between two runs.
  if (source_.has_met_evictions) source_.evicted_by_run_id.clear();
}

// Otherwise each Peek would have to read the whole write-ahead log.
Notes::~Notes() { db_->Flush({}).PermitUncheckedError(); }

void Notes::Absorb(const std::filesystem::path& folder) {
  {
    Notes older(folder, key_);
    older.Visit([this](BytesView key, const Note& note) {
      const Change met(key, Note{.after = note.after});
      if (!Get({&met.first, 1})[0]) Put({&met, 1});
      return true;
    });
    source_.lineage.Add(older.source_.lineage);
    source_.has_met_evictions |= older.source_.has_met_evictions;
    Store(*db_, kSourceRow, source_);
  }
  Require(rocksdb::DestroyDB(folder, {}));
}

void Notes::BeginPass() {
  ++passes_.last;
  count_ = {};
  Store(*db_, kPassesRow, passes_);
}

void Notes::Finish() {
  source_ = {.lineage = source_.lineage, .target_era = source_.target_era};
  Store(*db_, kSourceRow, source_);
  passes_.finished = passes_.last;
  Store(*db_, kPassesRow, passes_);
}

std::vector<std::optional<Note>> Notes::Get(std::span<const Bytes> keys) {
  std::vector<std::optional<Note>> notes(keys.size());
  Bytes stored;
  for (size_t i = 0; i < keys.size(); ++i) {
    const rocksdb::Status status = db_->Get({}, kKeyPrefix + keys[i], &stored);
    if (status.IsNotFound()) continue;
    Require(status);
    notes[i] = Unpack<Note>(stored);
  }
  return notes;
}

void Notes::Put(std::span<const Change> changes, Sync sync) {
  KeyCount more;
  const auto count = [&](const Note& note, int64_t step) {
    if (note.seen_in != pass() || note.after.type == KeyType::kNone) return;
    (note.after.expires_ms == 0 ? more.lasting : more.expiring) += step;
  };
  rocksdb::WriteBatch batch;
  for (const auto& [key, note] : changes) {
    if (const std::optional<Note> old = Get({&key, 1})[0]) count(*old, -1);
    count(note, 1);
    Require(batch.Put(kKeyPrefix + key, Pack(note)));
  }
  rocksdb::WriteOptions sorted;
  sorted.memtable_insert_hint_per_batch = true;
  Require(db_->Write(sorted, &batch));
  if (sync == Sync::kNow) Require(db_->SyncWAL());
  const std::lock_guard lock(mutex_);
  count_.lasting += more.lasting;
  count_.expiring += more.expiring;
}

void Notes::VisitUnseen(const std::function<void(Bytes)>& visit) {
  Visit([&](BytesView key, const Note& note) {
    if (note.seen_in != pass()) visit(Bytes(key));
    return true;
  });
}

KeyCount Notes::count() const {
  const std::lock_guard lock(mutex_);
  return count_;
}

std::vector<Bytes> Notes::SomeKeysOfSource(size_t most) {
  std::vector<Bytes> keys;
  Visit([&](BytesView key, const Note& note) {
    if (note.after.type != KeyType::kNone) keys.emplace_back(key);
    return keys.size() < most;
  });
  return keys;
}

void Notes::SetEra(uint64_t era) {
  if (std::exchange(source_.target_era, era) != era) Store(*db_, kSourceRow, source_);
}

void Notes::AddLineage(const Lineage& lineage) {
  const std::lock_guard lock(mutex_);
  const Lineage before = source_.lineage;
  source_.lineage.Add(lineage);
  if (source_.lineage != before) Store(*db_, kSourceRow, source_);
}

std::map<std::string, uint64_t> Notes::eviction_counts() const {
  const std::lock_guard lock(mutex_);
  return source_.evicted_by_run_id;
}

void Notes::BeginToCountEvictions(std::map<std::string, uint64_t> counts,
                                  bool may_have_missed_some) {
  const std::lock_guard lock(mutex_);
  source_.evicted_by_run_id.merge(counts);
  source_.has_met_evictions |= may_have_missed_some;
  Store(*db_, kSourceRow, source_);
}

uint64_t Notes::CountEvictions(const std::string& run_id, uint64_t evicted) {
  const std::lock_guard lock(mutex_);
  const uint64_t before = std::exchange(source_.evicted_by_run_id[run_id], evicted);
  // A count that has fallen was reset.
  const uint64_t more = evicted < before ? evicted : evicted - before;
  // A cache's count rises all the time, and need not be stored again once that is known.
  const bool must_store = evicted != before && !source_.has_met_evictions;
  source_.has_met_evictions |= more > 0;
  if (must_store) Store(*db_, kSourceRow, source_);
  return more;
}

bool Notes::has_met_evictions() const {
  const std::lock_guard lock(mutex_);
  return source_.has_met_evictions;
}

void Notes::Visit(const std::function<bool(BytesView, const Note&)>& visit) {
  const std::unique_ptr<rocksdb::Iterator> row(db_->NewIterator({}));
  for (row->Seek(kKeyPrefix); row->Valid(); row->Next()) {
    if (!visit(row->key().ToStringView().substr(1), Unpack<Note>(row->value().ToStringView())))
      return;
  }
  Require(row->status());
}

}  // namespace harbor::migrate
