#include "log/rocks/table_search.h"

#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/table.h>

#include <random>

#include "log/rocks/tuning.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

using Outcome = Lookup::Outcome;
using TableOptions = rocksdb::BlockBasedTableOptions;

enum class Writer : uint8_t { kThisRelease, kFirstReleaseMerge, kFirstReleaseFlush };

// One table that RocksDB has written, with two versions of many rows.
class OneTable : public testing::TestWithParam<Writer> {
 protected:
  static constexpr int kKeys = 20000;

  static Bytes KeyOf(int number) {
    const Bytes name = std::to_string(number * 7919 % kKeys);
    return number % 2 ? RowKey(RowKind::kString, name) : RowKey(RowKind::kField, name, "field");
  }

  rocksdb::Options Options() const {
    rocksdb::Options options = TunedOptions(kMiB, kGiB, 1);
    TableOptions table = *options.table_factory->GetOptions<TableOptions>();
    if (GetParam() != Writer::kThisRelease) {
      table.block_size = table.metadata_block_size = 16 * kKiB;
      table.index_shortening = TableOptions().index_shortening;
    }
    if (GetParam() == Writer::kFirstReleaseFlush) {
      table.index_type = TableOptions::kBinarySearch;
      table.partition_filters = false;
    }
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    options.table_properties_collector_factories.clear();
    options.create_if_missing = true;
    options.env = env_.get();
    return options;
  }

  void SetUp() override {
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(Options(), "/db", &opened).ok());
    const std::unique_ptr<rocksdb::DB> db(opened);
    ASSERT_TRUE(db->DeleteRange({}, db->DefaultColumnFamily(), dropped_, PrefixEnd(dropped_)).ok());
    std::mt19937 random(1);
    std::optional<rocksdb::ManagedSnapshot> keeps_old_versions;
    for (int pass = 0; pass < 2; ++pass) {
      for (int i = 0; i < kKeys; ++i) {
        if (random() % 2 == 0) continue;
        std::optional<Bytes>& value = rows_[KeyOf(i)] = std::nullopt;
        if (random() % 4 > 0) value = Bytes(random() % 100, static_cast<char>(random()));
        ASSERT_TRUE((value ? db->Put({}, KeyOf(i), *value) : db->Delete({}, KeyOf(i))).ok());
      }
      if (pass == 0) keeps_old_versions.emplace(db.get());
    }
    ASSERT_TRUE(db->Flush({}).ok());
    std::vector<rocksdb::LiveFileMetaData> files;
    db->GetLiveFilesMetaData(&files);
    ASSERT_EQ(files.size(), 1);
    ASSERT_TRUE(rocksdb::ReadFileToString(env_.get(), "/db" + files[0].name, &bytes_).ok());
  }

  TableSearch Open(size_t cache_bytes) const {
    return {std::make_shared<LocalTable>(nullptr, "table", bytes_.size()),
            std::make_shared<BlockCache>(rocksdb::NewLRUCache(cache_bytes))};
  }

  // Hands it each block that it lacks, and only that.
  Outcome Finish(TableSearch& search, Lookup& lookup) const {
    Outcome outcome = search.Search(lookup, {});
    for (int reads = 0; outcome == Outcome::kLacksRemote && reads < 8; ++reads) {
      const FileRange range = lookup.lacking;
      outcome = search.Search(lookup, {{range, bytes_.substr(range.offset, range.size)}});
    }
    return outcome;
  }

  const std::unique_ptr<rocksdb::Env> env_{rocksdb::NewMemEnv(rocksdb::Env::Default())};
  const Bytes dropped_ = RowKey(RowKind::kField, "dropped");
  std::map<Bytes, std::optional<Bytes>> rows_;
  Bytes bytes_;
};

INSTANTIATE_TEST_SUITE_P(, OneTable,
                         testing::Values(Writer::kThisRelease, Writer::kFirstReleaseMerge,
                                         Writer::kFirstReleaseFlush));

TEST_P(OneTable, GivesTheNewestVersionOfEachRowWithOrWithoutACache) {
  for (const size_t cache_bytes : {size_t{0}, size_t{64 * kMiB}}) {
    TableSearch search = Open(cache_bytes);
    int false_passes = 0;
    for (int i = 0; i < kKeys; i += cache_bytes > 0 ? 1 : 7) {
      Lookup lookup(KeyOf(i));
      const auto row = rows_.find(lookup.key);
      ASSERT_EQ(Finish(search, lookup), row != rows_.end() ? Outcome::kFound : Outcome::kAbsent);
      if (row != rows_.end()) ASSERT_EQ(lookup.value, row->second);
      false_passes += row == rows_.end() && lookup.at.passed_filter;
    }
    EXPECT_LT(false_passes, kKeys / 400);
  }
}

TEST_P(OneTable, LeavesAFieldUnderARangeDeleteToRocksDb) {
  TableSearch search = Open(kMiB);
  Lookup lookup(dropped_ + "field");
  EXPECT_EQ(Finish(search, lookup), Outcome::kHard);
}

TEST_P(OneTable, RefusesADamagedBlock) {
  bytes_[100] ^= 1;
  TableSearch search = Open(kMiB);
  Lookup lookup(rows_.begin()->first);
  EXPECT_THROW(Finish(search, lookup), Error);
}

}  // namespace
}  // namespace harbor
