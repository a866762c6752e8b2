#include "log/rocks/stored_manifest.h"

#include <rocksdb/db.h>
#include <rocksdb/env.h>

#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

// RocksDB's write-ahead log has the manifest's format, and its first record the same first byte.
Bytes WrittenByRocksDb(const std::vector<size_t>& value_sizes) {
  const std::unique_ptr<rocksdb::Env> env(rocksdb::NewMemEnv(rocksdb::Env::Default()));
  rocksdb::Options options;
  options.env = env.get();
  options.create_if_missing = true;
  rocksdb::DB* opened = nullptr;
  HARBOR_CHECK(rocksdb::DB::Open(options, "/db", &opened).ok());
  const std::unique_ptr<rocksdb::DB> db(opened);
  for (const size_t size : value_sizes) {
    HARBOR_CHECK(db->Put({}, "k", Bytes(size, 'v')).ok());
  }
  std::unique_ptr<rocksdb::LogFile> log;
  Bytes bytes;
  HARBOR_CHECK(db->GetCurrentWalFile(&log).ok());
  HARBOR_CHECK(rocksdb::ReadFileToString(env.get(), "/db" + log->PathName(), &bytes).ok());
  return bytes;
}

TEST(StoredManifest, AddsChangesAsRocksDbWouldWhereverABlockEnds) {
  for (size_t list = 32 * kKiB - 65; list < 32 * kKiB - 40; ++list) {
    StoredManifest manifest;
    Bytes stored = manifest.Follow("1", WrittenByRocksDb({0, list})).bytes;
    stored += manifest.Follow("2", WrittenByRocksDb({0, list - 5, 70 * kKiB})).bytes;
    stored += manifest.Follow("2", WrittenByRocksDb({0, list - 5, 70 * kKiB, 10, 20})).bytes;
    ASSERT_TRUE(stored == WrittenByRocksDb({0, list, 70 * kKiB, 10, 20})) << list;
    EXPECT_FALSE(manifest.Follow("3", WrittenByRocksDb({0, list, 10})).appends);
  }
}

// Long keys stand in for thousands of tables.
TEST_F(RocksTest, AListOfTablesThatOutgrowsItsLimitIsNotStoredAtEachChange) {
  RocksEngineFactory factory({.buffer_bytes = 16 * kKiB});
  auto engine = loop_.Run(factory.Open(store_));
  size_t rewrites = 0;
  FakeFileStore::Files earlier;
  store_.after_change = [&, start = std::shared_ptr<const Bytes>()]() mutable {
    const auto manifest = store_.files.find("MANIFEST");
    if (manifest == store_.files.end()) return;
    rewrites += std::exchange(start, manifest->second.at(0)) != manifest->second.at(0);
  };
  constexpr size_t kTables = 40;
  for (size_t i = 0; i < kTables; ++i) {
    // Each row fills a block, and so a table.
    loop_.Run(engine->Apply({Set(std::to_string(i) + Bytes(20 * kKiB + i, 'k'), 700 * kKiB)}));
    loop_.Run(engine->Flush());
    if (i == kTables / 2) earlier = store_.files;
  }
  loop_.Run(engine->Settle());
  engine.reset();
  store_.after_change = [] {};
  EXPECT_GT(store_.SizeOf("MANIFEST"), kMiB);
  EXPECT_LT(store_.SizeOf("MANIFEST"), kTables * 41 * kKiB * 2);
  // A table takes about five changes as it moves down, and each used to store the list.
  EXPECT_LT(rewrites, kTables);

  ExpectExact(Open()->TakeSnapshot());
  store_.files = earlier;
  const auto reopened = Open();
  EXPECT_EQ(reopened->applied().position, kTables / 2 + 1);
  ExpectExact(reopened->TakeSnapshot());
}

}  // namespace
}  // namespace harbor
