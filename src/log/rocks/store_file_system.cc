#include "log/rocks/store_file_system.h"

#include <rocksdb/env.h>

#include "log/rocks/stored_manifest.h"
#include "log/rocks/table_copy.h"
#include "log/rocks/table_files.h"
#include "log/rocks/thread_role.h"

namespace harbor {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

const std::string kStoredManifest = "MANIFEST";
const std::string kCurrent = kRocksFolder + "/CURRENT";
// RocksDB numbers the manifests that it writes from 2 up, except when it makes a new database.
const std::string kRestoredManifest = "MANIFEST-000001";

bool IsTable(std::string_view path) { return path.ends_with(".sst") || path.ends_with(".blob"); }
std::string NameOf(const std::string& path) { return path.substr(path.rfind('/') + 1); }
bool IsIncoming(const std::string& path) { return NameOf(path).starts_with("incoming"); }

IOStatus NoSuchTable(const std::string& path) {
  return IOStatus::IOError("the log's directory has no table", path);
}

class ManifestWriter final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ManifestWriter(std::unique_ptr<FSWritableFile> in_memory, std::function<IOStatus()> on_sync)
      : FSWritableFileOwnerWrapper(std::move(in_memory)), on_sync_(std::move(on_sync)) {}

  IOStatus Sync(const IOOptions&, IODebugContext*) override { return on_sync_(); }
  IOStatus Fsync(const IOOptions&, IODebugContext*) override { return on_sync_(); }

 private:
  std::function<IOStatus()> on_sync_;
};

// What is not overridden goes to a file system in memory, never to the local disk.
class StoreFileSystem final : public EngineFileSystem {
 public:
  StoreFileSystem(std::unique_ptr<rocksdb::Env> memory, std::shared_ptr<FileBridge> bridge,
                  StoredFiles stored)
      : EngineFileSystem(memory->GetFileSystem()),
        memory_(std::move(memory)),
        bridge_(std::move(bridge)),
        writable_(stored.writable),
        tables_(std::move(stored.tables)) {
    HARBOR_CHECK(memory_->CreateDirIfMissing(kRocksFolder).ok());
    if (stored.manifest) {
      WriteInMemory(kRocksFolder + "/" + kRestoredManifest, *stored.manifest);
      WriteInMemory(kCurrent, kRestoredManifest + "\n");
    }
    for (const auto& table : tables_->All()) {
      if (IsIncoming(table->name())) RemoveTable(table->name());
    }
  }

  const char* Name() const override { return "StoreFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* debug) override {
    if (!IsTable(path)) return target()->NewRandomAccessFile(path, options, file, debug);
    if (IsIncoming(path)) {
      const std::lock_guard lock(incoming_mutex_);
      *file = NewCopyReader(incoming_.at(path));
      return IOStatus::OK();
    }
    std::shared_ptr<LocalTable> table = tables_->Find(NameOf(path));
    if (!table) return NoSuchTable(path);
    *file = NewTableReader(bridge_, std::move(table));
    return IOStatus::OK();
  }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    const std::string name = NameOf(path);
    if (IsTable(name)) {
      HARBOR_CHECK(writable_);
      RemoveTable(name);
      *file = NewTableWriter(bridge_, name, [this, name](uint64_t size) { AddTable(name, size); });
      if (IsIncoming(path)) {
        // Ingestion does not check its reads: a failed one aborts, or files the table under the
        // wrong keys. So it reads a copy in memory.
        const std::lock_guard lock(incoming_mutex_);
        incoming_[path] = std::make_shared<TableCopy>();
        *file = NewCopyingWriter(std::move(*file), incoming_[path]);
      }
      return Health();
    }
    IOStatus status = target()->NewWritableFile(path, options, file, debug);
    if (status.ok() && name.starts_with("MANIFEST-")) {
      *file = std::make_unique<ManifestWriter>(std::move(*file), [this] { return Publish(); });
    }
    return status;
  }

  // Asked of a table only in order to sync it.
  IOStatus ReopenWritableFile(const std::string& path, const FileOptions& options,
                              std::unique_ptr<rocksdb::FSWritableFile>* file,
                              IODebugContext* debug) override {
    if (IsTable(path)) return IOStatus::NotSupported("tables are written once");
    return target()->ReopenWritableFile(path, options, file, debug);
  }

  IOStatus FileExists(const std::string& path, const IOOptions& options,
                      IODebugContext* debug) override {
    if (!IsTable(path)) return target()->FileExists(path, options, debug);
    return tables_->Find(NameOf(path)) ? IOStatus::OK() : IOStatus::NotFound(path);
  }

  IOStatus GetFileSize(const std::string& path, const IOOptions& options, uint64_t* size,
                       IODebugContext* debug) override {
    if (!IsTable(path)) return target()->GetFileSize(path, options, size, debug);
    const std::shared_ptr<LocalTable> table = tables_->Find(NameOf(path));
    if (!table) return NoSuchTable(path);
    *size = table->size();
    return IOStatus::OK();
  }

  IOStatus GetChildren(const std::string& folder, const IOOptions& options,
                       std::vector<std::string>* names, IODebugContext* debug) override {
    IOStatus status = target()->GetChildren(folder, options, names, debug);
    for (const auto& table : tables_->All()) {
      names->push_back(table->name());
    }
    return status;
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options,
                      IODebugContext* debug) override {
    if (!IsTable(path)) return target()->DeleteFile(path, options, debug);
    RemoveTable(NameOf(path));
    return Health();
  }

  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& options,
                      IODebugContext* debug) override {
    if (IsTable(from)) return IOStatus::NotSupported("tables are not renamed");
    IOStatus status = target()->RenameFile(from, to, options, debug);
    return status.ok() && to == kCurrent ? Publish() : status;
  }

  // RocksDB links only incoming tables, and then deletes the old name. So this moves it.
  IOStatus LinkFile(const std::string& from, const std::string& to, const IOOptions&,
                    IODebugContext*) override {
    return StatusOf([&] {
      bridge_->Rename(NameOf(from), NameOf(to));
      tables_->Take(NameOf(to));
      AddTable(NameOf(to), tables_->Take(NameOf(from))->size());
      const std::lock_guard lock(incoming_mutex_);
      HARBOR_CHECK(incoming_.erase(from) == 1);
    });
  }

  void StoreManifestAfresh() override {
    const std::lock_guard lock(manifest_mutex_);
    bridge_->Check();
    if (published_.name().empty()) return;  // Every merge publishes, so there is no table.
    StoredManifest next = published_;
    Bytes bytes = next.StartAfresh(ReadInMemory(kRocksFolder + "/" + published_.name()));
    bridge_->WriteSmall(kStoredManifest, std::move(bytes), /*append=*/false);
    published_ = next;
  }

 private:
  IOStatus Health() const {
    return StatusOf([this] { bridge_->Check(); });
  }

  // RocksDB is about to open the table, and would read its tail anyway.
  void AddTable(const std::string& name, uint64_t size) {
    const std::shared_ptr<LocalTable> table = tables_->Add(name, size);
    if (!IsIncoming(name)) table->FetchTail(*bridge_, PriorityOfThread(*bridge_));
  }

  void RemoveTable(const std::string& name) {
    const std::shared_ptr<LocalTable> table = tables_->Take(name);
    if (!table) return;
    if (writable_) bridge_->Remove(name);
    table->DropAll();
  }

  void WriteInMemory(const std::string& path, BytesView bytes) {
    HARBOR_CHECK(rocksdb::WriteStringToFile(target(), bytes, path).ok());
  }

  Bytes ReadInMemory(const std::string& path) {
    Bytes bytes;
    HARBOR_CHECK(rocksdb::ReadFileToString(target(), path, &bytes).ok());
    return bytes;
  }

  // Brings the stored manifest up to the one that CURRENT names, in one atomic change. RocksDB has
  // one manifest writer at a time.
  IOStatus Publish() {
    // Opening writes a new manifest, but one that says what the stored one says.
    if (thread_role == ThreadRole::kOpener) return Health();
    HARBOR_CHECK(writable_);
    const std::lock_guard lock(manifest_mutex_);
    std::string current = ReadInMemory(kCurrent);
    current.pop_back();
    const Bytes manifest = ReadInMemory(kRocksFolder + "/" + current);
    StoredManifest next = published_;
    StoredManifest::Write write = next.Follow(current, manifest);
    if (write.bytes.empty()) return Health();
    return StatusOf([&] {
      bridge_->WriteSmall(kStoredManifest, std::move(write.bytes), write.appends);
      published_ = next;
    });
  }

  const std::unique_ptr<rocksdb::Env> memory_;
  const std::shared_ptr<FileBridge> bridge_;
  const bool writable_;
  const std::shared_ptr<LocalTables> tables_;

  std::mutex incoming_mutex_;
  std::map<std::string, std::shared_ptr<TableCopy>> incoming_;  // By path.

  std::mutex manifest_mutex_;
  StoredManifest published_;
};

}  // namespace

std::string IncomingTable(size_t number) {
  return kRocksFolder + (number == 0 ? "/incoming.sst" : fmt::format("/incoming-{}.sst", number));
}

Task<StoredFiles> ListStoredFiles(FileStore& files, std::shared_ptr<LocalCache> cache) {
  StoredFiles stored{.writable = files.writable(),
                     .tables = std::make_shared<LocalTables>(std::move(cache))};
  for (const std::string& name : files.List()) {
    if (IsTable(name)) {
      stored.tables->Add(name, files.SizeOf(name).value());
    } else if (name != kStoredManifest) {
      Fail(Fault::kRefused, "the log's directory has the file {}, which this build does not know",
           name);
    }
  }
  if (const std::optional<uint64_t> size = files.SizeOf(kStoredManifest)) {
    stored.manifest = co_await files.Read(kStoredManifest, 0, *size, Priority::kRead);
    // RocksDB would take a short read as the end, and delete the tables named after it.
    if (stored.manifest->size() != *size) Fail(Fault::kUnavailable, "the manifest was read short");
  }
  co_return stored;
}

std::shared_ptr<EngineFileSystem> NewStoreFileSystem(std::shared_ptr<FileBridge> bridge,
                                                     StoredFiles stored) {
  std::unique_ptr<rocksdb::Env> memory(rocksdb::NewMemEnv(rocksdb::Env::Default()));
  return std::make_shared<StoreFileSystem>(std::move(memory), std::move(bridge), std::move(stored));
}

}  // namespace harbor
