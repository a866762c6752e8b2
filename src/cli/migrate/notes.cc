#include "cli/migrate/notes.h"

#include <rocksdb/db.h>
#include <rocksdb/write_batch.h>

namespace harbor::migrate {
namespace {

constexpr uint8_t kVersion = 1;
constexpr const char* kPassesRow = "a";
constexpr const char* kKeyPrefix = "k";

void Require(const rocksdb::Status& status) {
  if (!status.ok()) Fail(Fault::kIo, "the import's notes: {}", status.ToString());
}

}  // namespace

Notes::Notes(const std::filesystem::path& folder) {
  constexpr uint64_t kCacheMiB = 256;
  rocksdb::Options options;
  options.OptimizeForPointLookup(kCacheMiB);
  options.create_if_missing = true;
  options.keep_log_file_num = 1;
  // Each thread has its own keys, so none need wait for another's writes.
  options.unordered_write = true;
  options.enable_write_thread_adaptive_yield = false;
  rocksdb::DB* opened = nullptr;
  if (const rocksdb::Status status = rocksdb::DB::Open(options, folder, &opened); !status.ok()) {
    Fail(Fault::kIo, "cannot open the notes, which only one import at a time may use: {}",
         status.ToString());
  }
  db_.reset(opened);
  Bytes stored;
  const rocksdb::Status status = db_->Get({}, kPassesRow, &stored);
  if (status.IsNotFound()) return;
  Require(status);
  passes_ = UnpackVersioned<Passes>(kVersion, "the import's notes", stored);
}

Notes::~Notes() = default;

void Notes::BeginPass() {
  ++passes_.last;
  StorePasses();
}

void Notes::Finish() {
  passes_.finished = passes_.last;
  StorePasses();
}

void Notes::StorePasses() {
  rocksdb::WriteOptions synced;
  synced.sync = true;
  Require(db_->Put(synced, kPassesRow, PackVersioned(kVersion, passes_)));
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

void Notes::Put(std::span<const Change> changes) {
  rocksdb::WriteBatch batch;
  for (const auto& [key, note] : changes) {
    Require(note ? batch.Put(kKeyPrefix + key, Pack(*note)) : batch.Delete(kKeyPrefix + key));
  }
  rocksdb::WriteOptions sorted;
  sorted.memtable_insert_hint_per_batch = true;
  Require(db_->Write(sorted, &batch));
}

void Notes::VisitUnseen(const std::function<void(Bytes)>& visit) {
  const std::unique_ptr<rocksdb::Iterator> row(db_->NewIterator({}));
  for (row->Seek(kKeyPrefix); row->Valid(); row->Next()) {
    if (Unpack<Note>(row->value().ToStringView()).seen_in == pass()) continue;
    visit(Bytes(row->key().ToStringView().substr(1)));
  }
  Require(row->status());
}

}  // namespace harbor::migrate
