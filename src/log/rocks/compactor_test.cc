#include "log/rocks/compactor.h"

#include <rocksdb/utilities/stackable_db.h>

#include <latch>

#include "log/rocks/flush_writer.h"
#include "log/rocks/store_file_system.h"
#include "log/rocks/thread_role.h"
#include "log/rocks/tuning.h"
#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

class CompactorTest : public RocksTest {
 protected:
  static constexpr size_t kValueBytes = 500;
  static constexpr size_t kRowsInFlush = 64;

  // One flush of incompressible rows. A key's value never changes.
  void FlushRows(Engine& engine, const std::function<uint64_t()>& next_key, WallMs expires_ms = 0) {
    std::deque<Bytes> strings;
    std::vector<Effect> effects;
    while (effects.size() < kRowsInFlush) {
      const uint64_t key = next_key();
      Bytes value(kValueBytes, '\0');
      std::ranges::generate(value, std::minstd_rand(key + 1));
      effects.push_back({.kind = EffectKind::kPutString,
                         .key = strings.emplace_back(fmt::format("{:010}", key)),
                         .value = strings.emplace_back(std::move(value)),
                         .deadline = {expires_ms, 0}});
    }
    loop_.Run(engine.Apply({Append(effects)}));
    loop_.Run(engine.Flush());
  }

  // Settling after each eighth flush makes the tree the same on any machine.
  void Write(Engine& engine, int flushes, const std::function<uint64_t()>& next_key,
             WallMs expires_ms = 0) {
    for (int flush = 1; flush <= flushes; ++flush) {
      FlushRows(engine, next_key, expires_ms);
      if (flush % 8 == 0) loop_.Run(engine.Settle());
    }
  }

  void LetTimePass(Engine& engine, size_t entries) {
    for (; entries > 0; --entries) {
      loop_.Run(engine.Apply({Append({})}));
    }
    loop_.Run(engine.Flush());
  }

  RocksEngineFactory small_{{.buffer_bytes = 64 * kKiB}};
};

TEST_F(CompactorTest, RewritesNewRowsFewTimesAndInSmallSlices) {
  auto engine = loop_.Run(small_.Open(store_));
  uint64_t most_spare = 0;
  store_.after_change = [&] {
    const uint64_t flushed = store_.bytes_written[Priority::kFlush];
    most_spare = std::max(most_spare, std::max(store_.StoredBytes(), flushed) - flushed);
  };
  Write(*engine, 640, std::ref(random_));
  store_.after_change = [] {};
  const uint64_t flushed = store_.bytes_written[Priority::kFlush];
  EXPECT_LT(store_.bytes_written[Priority::kCompaction], 4 * flushed);
  EXPECT_LT(most_spare, flushed / 4);
  engine.reset();
  ExpectExact(Open()->TakeSnapshot());
}

TEST_F(CompactorTest, OverwritesKeepTablesWithinHalfAgainTheLiveData) {
  constexpr uint64_t kKeys = 160 * kRowsInFlush;
  auto engine = loop_.Run(small_.Open(store_));
  Write(*engine, 160, [next = 0ULL]() mutable { return next++ * 7919 % kKeys; });
  const uint64_t live = store_.StoredBytes();
  uint64_t most = 0;
  store_.after_change = [&] { most = std::max(most, store_.StoredBytes()); };
  for (int takeover = 0; takeover < 4; ++takeover) {
    Write(*engine, 64, [&] { return random_() % kKeys; });
    engine.reset();
    engine = loop_.Run(small_.Open(store_));
  }
  store_.after_change = [] {};
  EXPECT_LT(most, live * 3 / 2);
  ExpectExact(engine->TakeSnapshot());
}

TEST_F(CompactorTest, FreesExpiredRowsThatNothingTouches) {
  const auto engine = loop_.Run(small_.Open(store_));
  Write(*engine, 64, std::ref(random_), /*expires_ms=*/100);
  const uint64_t full = store_.StoredBytes();
  EXPECT_GT(full, 64 * kRowsInFlush * kValueBytes);
  LetTimePass(*engine, 50);
  RunUntil([&] { return engine->flushed().time_ms > 100; });
  LetTimePass(*engine, 1);
  RunUntil([&] { return store_.StoredBytes() < full / 4; });
}

TEST_F(CompactorTest, FreesWhatOneSmallDeleteHides) {
  const auto engine = loop_.Run(small_.Open(store_));
  for (int field = 0; field < 4000; ++field) {
    const Bytes name = std::to_string(random_());
    const Bytes value = RandomBytes(kValueBytes);
    loop_.Run(engine->Apply({Append({{EffectKind::kPutField, "hash", name, value}})}));
  }
  loop_.Run(engine->Flush());
  loop_.Run(engine->Settle());
  const uint64_t full = store_.StoredBytes();
  loop_.Run(engine->Apply({Append({{EffectKind::kDeleteFields, "hash"}})}));
  loop_.Run(engine->Flush());
  loop_.Run(engine->Settle());
  EXPECT_LT(store_.StoredBytes(), full / 4);
  ExpectExact(engine->TakeSnapshot());
}

TEST_F(CompactorTest, MovesDownATreeThatHasSevenLevels) {
  // As the first release kept it: leveled, with no samples.
  {
    const auto bridge =
        std::make_shared<FileBridge>(store_, std::make_shared<ThreadCredit>(kMiB), kMiB);
    const auto env = rocksdb::NewCompositeEnv(
        NewStoreFileSystem(bridge, loop_.Run(ListStoredFiles(store_, nullptr))));
    rocksdb::Options options = TunedOptions(kMiB, 64 * kKiB, 1);
    options.env = env.get();
    options.create_if_missing = true;
    options.num_levels = 7;
    options.level_compaction_dynamic_level_bytes = false;
    options.table_properties_collector_factories.clear();
    OffLoop([&] {
      const ScopedRole role(ThreadRole::kOpener);
      rocksdb::DB* opened = nullptr;
      ASSERT_TRUE(rocksdb::DB::Open(options, kRocksFolder, &opened).ok());
      const std::unique_ptr<rocksdb::DB> db(opened);
      thread_role = ThreadRole::kFlusher;
      ThreadCredit gate(kMiB);
      // Each table overlaps the last, and so lands one level higher.
      for (int table = 0; table < 9; ++table) {
        const Position position = Set(std::to_string(table % 5), 1000)->last;
        FlushWriter writer(options, *bridge, gate);
        const Applied applied{position, static_cast<WallMs>(position)};
        ASSERT_TRUE(writer.Add(kAppliedKey, PackVersioned(kRowFormatVersion, applied)).ok());
        const Bytes key = RowKey(RowKind::kString, std::to_string(table % 5));
        ASSERT_TRUE(writer.Add(key, *Overlay(EmptySnapshot(), log_, position)->Get(key)).ok());
        ASSERT_TRUE(writer.Finish().ok());
        rocksdb::IngestExternalFileOptions ingest;
        ingest.move_files = true;
        ingest.write_global_seqno = false;
        ASSERT_TRUE(db->IngestExternalFile(writer.paths(), ingest).ok());
      }
    });
    bridge->Close();
  }
  const FakeFileStore::Files old_files = store_.files;
  ASSERT_EQ(old_files.size(), 9 + 1);
  auto engine = loop_.Run(small_.Open(store_));
  EXPECT_EQ(engine->applied().position, 9);
  ExpectExact(engine->TakeSnapshot());
  Write(*engine, 16, std::ref(random_));
  for (const auto& [name, parts] : old_files) {
    EXPECT_EQ(store_.files.contains(name), name == "MANIFEST");
  }
  engine.reset();
  ExpectExact(Open()->TakeSnapshot());
}

TEST_F(CompactorTest, LowersTheIntakeLimitStepByStepLongBeforeAFlushWaits) {
  const auto engine = Open();
  store_.compactions_wait = true;
  std::vector<uint64_t> limits;
  for (int flush = 0; flush < 60; ++flush) {
    loop_.Run(engine->Apply({Set("a", 10), Set("z", 10)}));
    loop_.Run(engine->Flush());
    if (const uint64_t limit = engine->intake_limit()) limits.push_back(limit);
    EXPECT_EQ(limits.empty(), flush <= 20) << flush;
  }
  for (size_t i = 1; i < limits.size(); ++i) {
    EXPECT_LE(limits[i], limits[i - 1]);
    EXPECT_GT(limits[i], limits[i - 1] * 3 / 4);
  }
  EXPECT_LE(limits.back(), kMiB);

  store_.compactions_wait = false;
  store_.released.Notify();
  loop_.Run(engine->Settle());
  EXPECT_EQ(engine->intake_limit(), 0);
}

TEST_F(CompactorTest, LimitsIntakeAsMemoryFillsBehindAFlush) {
  const auto engine = Open();
  store_.mishap = FakeFileStore::Mishap::kWait;
  for (int i = 0; engine->intake_limit() == 0 || engine->intake_limit() > 4 * kMiB; ++i) {
    ASSERT_LT(i * 20 * kKiB, 4 * kMiB);
    loop_.Run(engine->Apply({Set(std::to_string(i), 20 * kKiB)}));
  }
  store_.mishap = FakeFileStore::Mishap::kFailAfter;
  store_.released.Notify();
  loop_.Run(engine->Flush());
  EXPECT_EQ(engine->intake_limit(), 0);
}

// The first thread to come to the chosen call loses its core there.
struct StallingDb final : rocksdb::StackableDB {
  using StackableDB::StackableDB;

  rocksdb::Status EnableFileDeletions(bool force) override {
    if (!stalls_samples) Stall();
    return StackableDB::EnableFileDeletions(force);
  }

  rocksdb::Status GetPropertiesOfTablesInRange(rocksdb::ColumnFamilyHandle* family,
                                               const rocksdb::Range* ranges, size_t count,
                                               rocksdb::TablePropertiesCollection* found) override {
    if (stalls_samples) Stall();
    return StackableDB::GetPropertiesOfTablesInRange(family, ranges, count, found);
  }

  void Stall() {
    if (!stalled.exchange(true)) released.wait();
  }

  bool stalls_samples = false;
  std::atomic<bool> stalled = false;
  std::latch released{1};
};

// Such a thread keeps replaced tables on the disks, so flushes must not go on piling them up.
class StalledProbe : public RocksTest {
 protected:
  rocksdb::DB* OpenWithOneTable() {
    rocksdb::Options options = TunedOptions(kMiB, 64 * kKiB, 1);
    options.env = env_.get();
    options.create_if_missing = true;
    rocksdb::DB* db = nullptr;
    HARBOR_CHECK(rocksdb::DB::Open(options, kRocksFolder, &db).ok());
    HARBOR_CHECK(db->Put({}, kAppliedKey, "").ok() && db->CompactRange({}, nullptr, nullptr).ok());
    return db;
  }

  void ExpectHeldUp(const std::function<void()>& call) {
    const auto returned = std::async(std::launch::async, call);
    EXPECT_EQ(returned.wait_for(300ms), std::future_status::timeout);
    db_.released.count_down();
  }

  const std::unique_ptr<rocksdb::Env> env_{rocksdb::NewMemEnv(rocksdb::Env::Default())};
  StallingDb db_{OpenWithOneTable()};
  const std::shared_ptr<ThreadCredit> credit_ = std::make_shared<ThreadCredit>(kMiB);
  FileBridge bridge_{store_, credit_, kMiB};
  TableCuts cuts_;
  Compactor::Gauges gauges_;
  Compactor compactor_ = Compactor(
      db_, bridge_, cuts_, *credit_, ShapeOf({}, 64 * kKiB, 1), [] { return 0; },
      [](const auto&) {}, gauges_);
};

TEST_F(StalledProbe, HoldsUpFlushesWhileDeletionsAreOff) {
  const auto probe = std::async(std::launch::async, [&] { compactor_.RemoveObsoleteTables(); });
  RunUntil([&] { return db_.stalled.load(); });
  ExpectHeldUp([&] { compactor_.AfterFlush({}); });
}

TEST_F(StalledProbe, HoldsUpOnlyFlushesOfLargeRowsWhileItReads) {
  db_.stalls_samples = true;
  compactor_.AfterFlush({.has_rows = true});
  RunUntil([&] { return db_.stalled.load(); });
  for (int flush = 0; flush < 100; ++flush) {
    compactor_.BeforeFlush();
    compactor_.AfterFlush({.has_rows = true, .typical_row_bytes = 64 * kKiB});
  }
  compactor_.AfterFlush({.has_rows = true, .typical_row_bytes = TableCuts::kLargeRowBytes});
  ExpectHeldUp([&] { compactor_.BeforeFlush(); });
}

}  // namespace
}  // namespace harbor
