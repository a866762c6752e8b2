#include "core/runtime/promise.h"
#include "log/rocks/table_cuts.h"
#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

TEST_F(RocksTest, HoldsTheLargestKeysAndValues) {
  auto engine = Open();
  const Bytes key(kMaxKeyBytes, 'k');
  loop_.Run(engine->Apply({Set(key, kMaxValueBytes), Set("b", kMaxValueBytes)}));
  FlushAndCompact(*engine);
  engine.reset();
  ExpectExact(Open()->TakeSnapshot());
}

TEST_F(RocksTest, LargeRowsAreNotRewrittenWithTheirNeighbours) {
  constexpr size_t kRow = TableCuts::kLargeRowBytes;
  RocksEngineFactory factory({.buffer_bytes = 4 * kMiB});
  auto engine = loop_.Run(factory.Open(store_));
  const auto write_and_settle = [&](BytesView key) {
    loop_.Run(engine->Apply({Set(key, kRow)}));
    loop_.Run(engine->Flush());
    loop_.Run(engine->Settle());
  };
  const BytesView keys = "hqbvkdsmfxaoiucrlgwetjpn";
  for (size_t i = 0; i < keys.size(); ++i) {
    write_and_settle(keys.substr(i, 1));
  }
  write_and_settle("h");
  EXPECT_LT(store_.bytes_written[Priority::kCompaction], keys.size() * kRow * 3 / 2);
  engine.reset();
  ExpectExact(Open()->TakeSnapshot());
}

TEST_F(RocksTest, NewLargeRowsAreNeverCompacted) {
  RocksEngineFactory factory;
  auto engine = loop_.Run(factory.Open(store_));
  // The first flush is numbered, and so rewritten once.
  loop_.Run(engine->Apply({Set("a", TableCuts::kLargeRowBytes)}));
  loop_.Run(engine->Flush());
  loop_.Run(engine->Settle());
  store_.bytes_written.clear();
  const BytesView keys = "hqbvkdsmfxco";
  for (size_t i = 0; i < keys.size(); ++i) {
    loop_.Run(engine->Apply({Set(keys.substr(i, 1), TableCuts::kLargeRowBytes), Set("z", 10)}));
    if (i % 3 == 2) loop_.Run(engine->Flush());
  }
  loop_.Run(engine->Settle());
  EXPECT_LT(store_.bytes_written[Priority::kCompaction], kMiB);
  engine.reset();
  ExpectExact(Open()->TakeSnapshot());
}

TEST_F(RocksTest, AFlushOfSeveralTablesIsWholeOrAbsentAfterEachChange) {
  RocksEngineFactory factory;
  auto engine = loop_.Run(factory.Open(store_));
  std::vector<FakeFileStore::Files> moments;
  store_.after_change = [&] { moments.push_back(store_.files); };
  for (int round = 0; round < 2; ++round) {
    loop_.Run(engine->Apply({Set("a", 10), Set("b", TableCuts::kLargeRowBytes), Set("c", 10),
                             Set("d", TableCuts::kLargeRowBytes)}));
    loop_.Run(engine->Flush());
  }
  engine.reset();
  store_.after_change = [] {};
  for (const FakeFileStore::Files& files : moments) {
    store_.files = files;
    engine = Open();
    EXPECT_EQ(engine->applied().position % 4, 0);
    const auto stored = engine->TakeSnapshot();
    const auto model = Overlay(EmptySnapshot(), log_, stored->applied().position);
    EXPECT_TRUE(OffLoop([&] { return LastingRows(*stored) == LastingRows(*model); }));
    loop_.Run(engine->Settle());
    engine.reset();
    for (const std::string& name : store_.List()) {
      EXPECT_FALSE(name.starts_with("incoming"));
    }
  }
}

TEST_F(RocksTest, LargeRowsAmongDeletesAndOverwritesAreExactInEverySnapshot) {
  RocksEngineFactory factory;
  const auto engine = loop_.Run(factory.Open(store_));
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  for (int round = 0; round < 16; ++round) {
    const Bytes key(1, 'l' + random_() % 3);
    const Bytes other(1, 'l' + random_() % 3);
    const Bytes value(TableCuts::kLargeRowBytes, 'a' + round);
    loop_.Run(engine->Apply({Append({{EffectKind::kDeleteString, other}}),
                             Append({{EffectKind::kPutString, key, "", value}})}));
    if (round % 5 == 3) loop_.Run(engine->Apply({Append({{EffectKind::kDeleteFields, key}})}));
    if (round % 2 == 0) {
      loop_.Run(engine->Apply({Append({{EffectKind::kPutField, key, other, value}})}));
    }
    loop_.Run(engine->Flush());
    if (round % 6 == 1) snapshots.push_back(engine->TakeSnapshot());
  }
  loop_.Run(engine->Settle());
  snapshots.push_back(engine->TakeSnapshot());
  for (const auto& snapshot : snapshots) {
    const auto model = Overlay(EmptySnapshot(), log_, snapshot->applied().position);
    EXPECT_TRUE(OffLoop([&] { return LastingRows(*snapshot) == LastingRows(*model); }));
  }
}

TEST_F(RocksTest, ALargeWriteWaitsWhileOtherLogsFlushesFillTheNode) {
  FakeFileStore stalled_store;
  const auto stalled = loop_.Run(factory_.Open(stalled_store));
  const auto engine = Open();
  stalled_store.mishap = FakeFileStore::Mishap::kWait;
  const auto large = Set("a", kFullCommitBytes);
  EXPECT_TRUE(engine->HasRoomForLargeRun());
  loop_.Run(stalled->Apply({large}));
  EXPECT_FALSE(engine->HasRoomForLargeRun());

  Scope scope;
  scope.Spawn(engine->Apply({large}));
  RunUntil([&] { return stalled_store.waiting > 0; });
  loop_.Run(Pause(100ms));
  EXPECT_EQ(engine->applied().position, 0);
  stalled_store.mishap = FakeFileStore::Mishap::kFailAfter;
  stalled_store.released.Notify();
  RunUntil([&] { return engine->applied().position == 1; });
  RunUntil([&] { return engine->HasRoomForLargeRun(); });
}

TEST_F(RocksTest, AFewFlushesOfLargeRowsGoOnBesideACompaction) {
  RocksEngineFactory factory({.buffer_bytes = kMaxValueBytes});
  const auto engine = loop_.Run(factory.Open(store_));
  const auto flush = [&](int tables) {
    for (; tables > 0; --tables) {
      loop_.Run(engine->Apply({Set("a", kMaxValueBytes)}));
      loop_.Run(engine->Flush());
    }
  };
  store_.compactions_wait = true;
  // This table spans the large row's key, so each flush is one table in level 0.
  loop_.Run(engine->Apply({Set("z", 1)}));
  loop_.Run(engine->Flush());
  flush(4);
  RunUntil([&] { return store_.open_writers == 1; });
  flush(3);

  loop_.Run(engine->Apply({Set("a", kMaxValueBytes)}));
  loop_.Run(Pause(300ms));
  EXPECT_EQ(engine->flushed().position, log_.size() - 1);
  store_.compactions_wait = false;
  store_.released.Notify();
  loop_.Run(engine->Flush());
  ExpectExact(engine->TakeSnapshot());
}

TEST_F(RocksTest, ALogClosesThoughItsMergeWaitsForAnotherLogsLargeRows) {
  RocksEngineFactory factory({.buffer_bytes = kMaxValueBytes});
  const std::vector runs = {Set("z", 1), Set("a", kMaxValueBytes), Set("a", kMaxValueBytes)};
  Scope settling([](const Error&) {});
  const auto start_merging = [&](FakeFileStore& store) {
    auto engine = loop_.Run(factory.Open(store));
    store.compactions_wait = true;
    for (const auto& run : runs) {
      loop_.Run(engine->Apply({run}));
      loop_.Run(engine->Flush());
    }
    settling.Spawn(engine->Settle());
    return engine;
  };
  FakeFileStore stalled_store;
  const auto stalled = start_merging(stalled_store);
  RunUntil([&] { return stalled_store.open_writers == 1; });
  auto closing = start_merging(store_);
  const auto snapshot = closing->TakeSnapshot();
  // A slow machine may close it before its merge begins, and then only checks less.
  loop_.Run(Pause(300ms));
  settling.Cancel();
  closing.reset();
  loop_.Run(Pause(300ms));

  // Reads wait for a close that is under way.
  Scope scope;
  const auto read = Start(
      scope, Blocking([snapshot] { snapshot->Scan("", "", [](auto, auto) { return true; }); }));
  RunUntil([&] { return read.ready(); });
  EXPECT_EQ(stalled_store.open_writers, 1);
}

// The parameter says whether small rows on both sides keep the key from a table of its own.
class OverwrittenLargeKey : public RocksTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kRow = TableCuts::kLargeRowBytes;
  static constexpr size_t kWrites = 48;

  Task<> Overwrite(Engine& engine) {
    for (size_t i = 0; i < kWrites; ++i) {
      const Bytes small = std::to_string(i);
      std::ranges::copy(small, value_.begin());
      std::vector<Effect> effects = {{EffectKind::kPutString, "m", "", value_}};
      if (GetParam()) {
        effects.push_back({EffectKind::kPutString, "a", "", small});
        effects.push_back({EffectKind::kPutString, "z", "", small});
      }
      co_await engine.Apply({Append(effects)});
    }
  }

  void ExpectRowsExact(std::shared_ptr<const Snapshot> snapshot) {
    const auto model = Overlay(EmptySnapshot(), log_, snapshot->applied().position);
    EXPECT_TRUE(OffLoop([&] { return snapshot->Get("sm") == model->Get("sm"); }));
    EXPECT_TRUE(OffLoop([&] { return LastingRows(*snapshot) == LastingRows(*model); }));
  }

  Bytes value_ = RandomBytes(kRow);
};

TEST_P(OverwrittenLargeKey, StaysExactAndBoundedWhileCompactionIsStalled) {
  RocksEngineFactory factory({.memory_bytes = 8 * kRow, .buffer_bytes = kRow});
  auto engine = loop_.Run(factory.Open(store_));
  uint64_t most_stored = 0;
  size_t most_files = 0;
  Position most_unflushed = 0;
  store_.after_change = [&] {
    most_stored = std::max(most_stored, store_.StoredBytes());
    most_files = std::max(most_files, store_.files.size());
    most_unflushed =
        std::max(most_unflushed, engine->applied().position - engine->flushed().position);
  };
  store_.compactions_wait = true;
  Scope scope;
  scope.Spawn(Overwrite(*engine));
  RunUntil([&] { return engine->compaction_backlog() > 0; });
  // A slow machine may look too soon, and then only checks less.
  for (uint64_t changes = 0; std::exchange(changes, store_.changes) != store_.changes;) {
    loop_.Run(Pause(500ms));
  }
  EXPECT_LT(engine->applied().position, kWrites / 2);
  auto stalled = engine->TakeSnapshot();
  ExpectRowsExact(stalled);

  store_.compactions_wait = false;
  store_.released.Notify();
  RunUntil([&] { return scope.size() == 0; });
  ExpectRowsExact(std::exchange(stalled, nullptr));
  loop_.Run(engine->Flush());
  loop_.Run(engine->Settle());
  store_.after_change = [] {};
  EXPECT_LE(most_unflushed, 4);
  EXPECT_LT(most_stored, 20 * kRow);
  EXPECT_LT(most_files, 48);
  EXPECT_LT(store_.StoredBytes(), 3 * kRow);
  engine.reset();
  ExpectRowsExact(Open()->TakeSnapshot());
}

INSTANTIATE_TEST_SUITE_P(AloneOrAmongSmallRows, OverwrittenLargeKey, testing::Bool());

// A table that held "k5" would overlap both tables of the oldest run.
TEST(TableCuts, CutsWhereEveryOlderRunIsCut) {
  Tree tree(kLevels);
  tree[2] = {{.first_key = "a", .last_key = "k1"}, {.first_key = "k7", .last_key = "z"}};
  tree[3] = {{.first_key = "a", .last_key = "k2"}, {.first_key = "k4", .last_key = "z"}};
  TableCuts cuts;
  cuts.Prepare(tree, {.to_level = 1, .table_bytes = 100});
  const auto cuts_between = [&](rocksdb::Slice before, rocksdb::Slice after) {
    return cuts.CreatePartitioner({.output_level = 1})->ShouldPartition({before, after, 100});
  };
  EXPECT_EQ(cuts_between("k3", "k5"), rocksdb::kRequired);
  EXPECT_EQ(cuts_between("k5", "k8"), rocksdb::kNotRequired);
}

TEST(TableCuts, StopsSettingLargeRowsApartWhenALogHasManyTables) {
  TableCuts cuts;
  cuts.Prepare(Tree(kLevels), {.to_level = 1, .table_bytes = kGiB});
  TableCuts::NoteRow("b", TableCuts::kLargeRowBytes);
  const auto cut_with = [&](uint64_t tables) {
    cuts.NoteTables(tables);
    const rocksdb::Slice before("a");
    const rocksdb::Slice after("b");
    return cuts.CreatePartitioner({.output_level = 1})->ShouldPartition({before, after, 1});
  };
  EXPECT_EQ(cut_with(TableCuts::kMaxTables - 1), rocksdb::kRequired);
  EXPECT_EQ(cut_with(TableCuts::kMaxTables), rocksdb::kNotRequired);
}

}  // namespace
}  // namespace harbor
