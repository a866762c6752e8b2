#include <rocksdb/db.h>
#include <rocksdb/table.h>

#include "bench/directory/costs.h"
#include "core/runtime/promise.h"
#include "core/system/asio_loop.h"
#include "core/system/posix_disk.h"
#include "log/rocks/rocks_engine.h"
#include "log/state/rows.h"
#include "storage/blocks/block_store.h"
#include "storage/blocks/copy_files.h"
#include "testkit/fakes/fake_file_store.h"

namespace harbor::bench {
namespace {

constexpr uint32_t kLogs = 400;
constexpr uint64_t kCopyBytes = 2 * kMiB;

// They are sparse, so they take no room.
void MakeCopies(const std::filesystem::path& folder, StreamKind kind, size_t copies) {
  for (size_t i = 0; i < copies; ++i) {
    const auto path = folder / PathOf({static_cast<LogId>(i % kLogs), {}, i, kind});
    if (i < kLogs) std::filesystem::create_directories(path.parent_path());
    HARBOR_CHECK(std::ofstream(path).good());
    std::filesystem::resize_file(path, kCopyBytes);
  }
}

// One compaction with the smallest limits cuts a table after every second row.
void MakeTables(rocksdb::Env& memory, size_t tables) {
  rocksdb::Options options;
  options.env = &memory;
  options.create_if_missing = true;
  options.max_open_files = 100;
  options.target_file_size_base = 1;
  options.max_compaction_bytes = kGiB;
  options.level_compaction_dynamic_level_bytes = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory({.block_size = 1}));
  rocksdb::DB* opened = nullptr;
  HARBOR_CHECK(rocksdb::DB::Open(options, "/db", &opened).ok());
  const std::unique_ptr<rocksdb::DB> db(opened);
  HARBOR_CHECK(db->Put({}, "@", PackVersioned(kRowFormatVersion, Applied{1, 1})).ok());
  for (size_t i = 1; i < 2 * tables; ++i) {
    const Bytes key = RowKey(RowKind::kString, fmt::format("payment:{:024}", i));
    HARBOR_CHECK(db->Put({}, key, Bytes(1, '\0')).ok());
  }
  const rocksdb::CompactRangeOptions all{.bottommost_level_compaction =
                                             rocksdb::BottommostLevelCompaction::kForceOptimized};
  HARBOR_CHECK(db->CompactRange(all, nullptr, nullptr).ok());
}

FakeFileStore::Files ManyTables(size_t tables) {
  const std::unique_ptr<rocksdb::Env> memory(rocksdb::NewMemEnv(rocksdb::Env::Default()));
  MakeTables(*memory, tables);
  std::vector<std::string> names;
  HARBOR_CHECK(memory->GetChildren("/db", &names).ok());
  FakeFileStore::Files files;
  for (const std::string& name : names) {
    const bool manifest = name.starts_with("MANIFEST");
    if (!manifest && !name.ends_with(".sst")) continue;
    auto bytes = std::make_shared<Bytes>();
    HARBOR_CHECK(rocksdb::ReadFileToString(memory.get(), "/db/" + name, bytes.get()).ok());
    files[manifest ? "MANIFEST" : name] = {std::move(bytes)};
  }
  return files;
}

}  // namespace

size_t MeasureEngineStart(size_t tables) {
  AsioLoop loop;
  FakeFileStore store;
  store.files = ManyTables(tables);
  const size_t manifest_bytes = *store.SizeOf("MANIFEST");
  Report("RocksDB: tables", static_cast<double>(store.files.size() - 1), "");
  Report("RocksDB: manifest", static_cast<double>(manifest_bytes) / 1e6, "MB");
  RocksEngineFactory engines;
  std::unique_ptr<Engine> engine;
  ReportCpu("RocksDB: open", [&] { engine = loop.Run(engines.Open(store)); });
  Report("RocksDB: reads while opening", static_cast<double>(store.reads), "");
  return manifest_bytes;
}

void MeasureStoreStart(const std::filesystem::path& folder, size_t tables, size_t log_copies) {
  MakeCopies(folder, StreamKind::kTable, tables);
  MakeCopies(folder, StreamKind::kLog, log_copies);
  AsioLoop loop;
  RpcServer server;
  std::unique_ptr<BlockStore> store;
  const double before = ResidentMb();
  const auto start = std::chrono::steady_clock::now();
  const auto report = [&](std::string_view what) {
    Report(what, (std::chrono::steady_clock::now() - start) / 1.0s, "s");
    Report("  memory", ResidentMb() - before, "MB");
  };
  const BlockStoreOptions options;
  store = loop.Run(
      BlockStore::Open(std::make_shared<PosixDisk>(folder), server, Incarnation{1}, options));
  report("block store: serves, with the folders cached");
  while (store->usage().disk_bytes <
         (tables + log_copies) * kCopyBytes + 2 * options.journal_bytes) {
    loop.Run(Pause(10ms));
  }
  report("block store: has counted its tables");
  Report("  stored", static_cast<double>(store->usage().disk_bytes) / 1e12, "TB");
  store.reset();
  std::filesystem::remove_all(folder);
}

}  // namespace harbor::bench
