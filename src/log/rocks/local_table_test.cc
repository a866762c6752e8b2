#include "log/rocks/local_table.h"

#include <fstream>
#include <ranges>
#include <set>
#include <thread>

#include "core/system/posix_disk.h"
#include "log/rocks/rocks_engine.h"
#include "testkit/fakes/engine_fixture.h"
#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

// Tables on two levels, whose filters and indexes are several times the cache in memory.
class DeepStore : public EngineFixture {
 protected:
  static constexpr int kRows = 60000;
  static constexpr int kLookups = 300;

  DeepStore() { Restart(); }

  // As a new process would, on the same disk.
  void Restart(uint64_t room = kGiB) {
    engine_.reset();
    factory_.reset();
    cache_ = std::make_shared<LocalCache>(disk_);
    cache_->Tidy(room, {});
    factory_.emplace(RocksOptions{.memory_bytes = 64 * kMiB,
                                  .local_cache = cache_,
                                  .admit_fill = std::bind_front(&DeepStore::Admit, this)});
    factory_->ScaleMemory(/*cache_share=*/0, /*buffers_share=*/1);
    engine_ = loop_.Run(factory_->Open(store_));
  }

  Task<> Admit(uint64_t bytes) {
    while (holds_fill_) {
      co_await Sleep(1ms);
    }
    admitted_ += bytes;
  }

  void Fill(const Bytes& value, int rows = kRows) {
    for (const int step : {1, 7}) {
      std::deque<Bytes> keys;
      std::vector<Effect> effects;
      for (int i = 0; i < rows; i += step) {
        effects.push_back({.kind = EffectKind::kPutString,
                           .key = keys.emplace_back(std::to_string(i)),
                           .value = value});
      }
      loop_.Run(engine_->Apply({Append(effects)}));
      loop_.Run(engine_->Flush());
      if (step == 1) loop_.Run(engine_->Reclaim());
    }
    value_ = value;
  }

  // Checks random rows, or else keys that are new, and yields the reads of holders for each.
  double ReadsToLookUp(bool stored) {
    std::set<Bytes> keys;
    while (keys.size() < kLookups) {
      keys.insert(
          RowKey(RowKind::kString, std::to_string(random_() % kRows) + (stored ? "" : "x")));
    }
    const uint64_t before = store_.client_reads;
    const FetchedRows rows = OffLoop([&, snapshot = engine_->TakeSnapshot()] {
      return snapshot->GetMany({keys.begin(), keys.end()});
    });
    EXPECT_EQ(rows.size(), keys.size());
    for (const auto& [key, row] : rows) {
      EXPECT_EQ(row.has_value(), stored);
      if (row) EXPECT_EQ(ParseRow(key, *row).value, value_);
    }
    return static_cast<double>(store_.client_reads - before) / kLookups;
  }

  bool IsWarm() { return ReadsToLookUp(false) < 0.02; }
  void AwaitWarm() {
    Repeat([this] { return IsWarm(); });
  }

  // Unlike RunUntil's, `done` may run the loop.
  void Repeat(const std::function<bool()>& done) {
    for (int tries = 0; !done(); ++tries) {
      ASSERT_LT(tries, 3000);
      OffLoop([] { std::this_thread::sleep_for(20ms); });
    }
  }

  std::vector<fs::path> CachedFiles() const {
    if (!fs::exists(folder_ / kCacheFolder)) return {};
    return {fs::directory_iterator(folder_ / kCacheFolder), {}};
  }

  ScratchFolder folder_;
  std::shared_ptr<Disk> disk_ = std::make_shared<PosixDisk>(folder_ / "");
  std::shared_ptr<LocalCache> cache_;
  std::optional<RocksEngineFactory> factory_;
  std::unique_ptr<Engine> engine_;
  Bytes value_;
  bool holds_fill_ = false;
  uint64_t admitted_ = 0;
};

TEST_F(DeepStore, ReadsNoHolderForANewKeyAndOneForAColdRow) {
  Fill("a");
  EXPECT_TRUE(IsWarm());
  EXPECT_LE(ReadsToLookUp(true), 1.02);
  // Only the tables that are left have files.
  EXPECT_EQ(CachedFiles().size(), store_.files.size() - 1);
}

// With no cache in memory filters are read by the line, and with one they are resident.
TEST_F(DeepStore, MatchesItsLogWhereverItsFiltersAre) {
  std::deque<Bytes> names;
  std::vector<Effect> large_hash;
  while (large_hash.size() < 300) {
    large_hash.push_back({EffectKind::kPutField, "k", names.emplace_back(names.size() + 1, 'f')});
  }
  for (int flush = 0; flush < 60 && !HasFailure(); ++flush) {
    factory_->ScaleMemory(/*cache_share=*/flush % 20 < 10 ? 0 : 1, /*buffers_share=*/1);
    // So its next delete is a range delete.
    if (flush % 3 == 0) loop_.Run(engine_->Apply({Append(large_hash)}));
    loop_.Run(Work(*engine_, 1));
    ExpectExact(engine_->TakeSnapshot());
  }
}

TEST_F(DeepStore, KnowsNewKeysByResidentFiltersWithoutItsDisk) {
  factory_->ScaleMemory(/*cache_share=*/1, /*buffers_share=*/1);
  Fill("a");
  ReadsToLookUp(false);
  cache_->Tidy(0, {});
  EXPECT_TRUE(IsWarm());
  ReadsToLookUp(true);
}

TEST_F(DeepStore, ReadsFromHoldersWhenTheDiskHasNoRoom) {
  Restart(/*room=*/0);
  Fill("a");
  EXPECT_FALSE(IsWarm());
  ReadsToLookUp(true);
  EXPECT_TRUE(CachedFiles().empty());
}

TEST_F(DeepStore, OpensATableWithoutReadingAllOfItsFilters) {
  constexpr int kManyRows = 400000;
  Fill("a", kManyRows);
  store_.bytes_read.clear();
  Restart(/*room=*/0);
  OffLoop([snapshot = engine_->TakeSnapshot()] { snapshot->Get(RowKey(RowKind::kString, "1x")); });
  // They take two bytes a row. Those of level 0 are read.
  EXPECT_LT(store_.bytes_read[Priority::kRead], 2 * kManyRows);
}

TEST_F(DeepStore, KnowsNewKeysByItsCachesAlone) {
  Fill("a");
  const Bytes stored = RowKey(RowKind::kString, "1234");
  const Bytes fresh = RowKey(RowKind::kString, "1234x");
  const uint64_t before = store_.client_reads;
  OffLoop([&, snapshot = engine_->TakeSnapshot()] {
    EXPECT_EQ(snapshot->GetCached({stored, fresh}), (FetchedRows{{fresh, std::nullopt}}));
    EXPECT_EQ(ParseRow(stored, snapshot->GetMany({stored}).at(stored).value()).value, "a");
  });
  EXPECT_EQ(store_.client_reads - before, 1);
}

TEST_F(DeepStore, FindsItsFilesAfterARestart) {
  Fill("a");
  store_.bytes_read.clear();
  Restart();
  AwaitWarm();
  EXPECT_LE(store_.bytes_read[Priority::kFlush], store_.files.size() * kTableEndBytes);
}

TEST_F(DeepStore, GoesRoundDamagedFilesAndReplacesThem) {
  Fill("a");
  for (const fs::path& path : CachedFiles()) {
    std::fstream(path).seekp(0) << Bytes(fs::file_size(path) / 2, '\0');
  }
  ReadsToLookUp(true);
  AwaitWarm();
}

TEST_F(DeepStore, IsNotMisledByAnotherTableOfTheSameNameAndSize) {
  Fill("a");
  const FakeFileStore::Files first = store_.files;
  engine_.reset();
  store_.files.clear();
  log_.clear();
  Restart();
  Fill("b");
  ASSERT_TRUE(std::ranges::equal(first | std::views::keys, store_.files | std::views::keys));
  ReadsToLookUp(true);

  engine_.reset();
  store_.files = first;
  value_ = "a";
  Restart();
  AwaitWarm();
  ReadsToLookUp(true);
}

TEST_F(DeepStore, AnHeirServesWhileItsFillWaitsAndPaysOnlyForWhatItLacks) {
  Fill("a");
  Restart();
  AwaitWarm();
  EXPECT_EQ(admitted_, 0);

  engine_.reset();
  cache_->Tidy(0, {});
  holds_fill_ = true;
  Restart();
  EXPECT_GT(ReadsToLookUp(true), 0);
  EXPECT_FALSE(IsWarm());
  EXPECT_TRUE(CachedFiles().empty());
  holds_fill_ = false;
  AwaitWarm();
  const auto cached = static_cast<double>(cache_->Tidy(kGiB, {}));
  EXPECT_NEAR(admitted_, cached, cached / 5);
}

TEST_F(DeepStore, IsWarmedBeforeItOpens) {
  Fill("a");
  engine_.reset();
  const size_t files = CachedFiles().size();
  cache_->Tidy(0, {});
  ASSERT_TRUE(CachedFiles().empty());
  cache_->Tidy(kGiB, {});
  const uint64_t changes = store_.changes;
  loop_.Run(factory_->Warm(store_));
  EXPECT_EQ(CachedFiles().size(), files);
  EXPECT_EQ(store_.changes, changes);
}

TEST_F(DeepStore, CopiesRangesThatAreReadOftenAndReadsThemOnTheLoop) {
  Fill("a");
  const size_t tails = CachedFiles().size();
  ReadsToLookUp(true);
  EXPECT_EQ(CachedFiles().size(), tails);
  Repeat([this] { return ReadsToLookUp(true) == 0; });
  EXPECT_GT(CachedFiles().size(), tails);

  const uint64_t before = store_.client_reads;
  for (int i = 0; i < kRows; i += kRows / 50) {
    const Bytes key = RowKey(RowKind::kString, std::to_string(i));
    const FetchedRows rows = loop_.Run(engine_->TakeSnapshot()->GetOnLoop({key}));
    ASSERT_EQ(rows.size(), 1);
    EXPECT_EQ(ParseRow(key, rows.at(key).value()).value, value_);
  }
  EXPECT_EQ(store_.client_reads, before);
}

TEST_F(DeepStore, GoesRoundDamagedCopiesOfHotRanges) {
  Fill("a");
  Repeat([this] { return ReadsToLookUp(true) == 0; });
  for (const fs::path& path : CachedFiles()) {
    std::fstream(path).seekp(0) << Bytes(fs::file_size(path) / 2, '\0');
  }
  EXPECT_GT(ReadsToLookUp(true), 0);
}

TEST_F(DeepStore, KeepsHotRangesOnlyWhileTheyAreLost) {
  Fill("a");
  const size_t tails = CachedFiles().size();
  store_.lost_range_bytes = kMiB;
  Repeat([this] { return ReadsToLookUp(true) == 0; });
  store_.lost_range_bytes = 0;
  RunUntil([&] { return CachedFiles().size() == tails; });
  EXPECT_GT(ReadsToLookUp(true), 0.1);
}

}  // namespace
}  // namespace harbor
