#include "log/rocks/rocks_engine.h"

#include "core/runtime/promise.h"
#include "log/rocks/tuning.h"
#include "log/state/workspace.h"
#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

TEST_F(RocksTest, OpensWithoutChangingAFile) {
  MakeTables(3);
  EXPECT_EQ(store_.files.size(), 3 + 1);
  const uint64_t changes = store_.changes;
  ExpectExact(Open()->TakeSnapshot());
  EXPECT_EQ(store_.changes, changes);
}

TEST_F(RocksTest, AnAdoptedBufferGivesTheStateThatAReplayWould) {
  MakeTables(2);
  std::unique_ptr<WarmBuffer> warm = factory_.NewWarmBuffer();
  for (int i = 0; i < 20; ++i) {
    ASSERT_TRUE(loop_.Run(warm->Apply({Set(std::to_string(i % 7), 100), ChangeHashes(5)})));
  }
  auto engine = Open();
  loop_.Run(engine->Adopt(std::move(warm)));
  EXPECT_EQ(engine->applied().position, 42);
  ExpectExact(engine->TakeSnapshot());
  loop_.Run(engine->Apply({ChangeHashes(5)}));
  loop_.Run(engine->Flush());
  engine.reset();
  ExpectExact(Open()->TakeSnapshot());
}

TEST_F(RocksTest, WarmBuffersHaveOnlyTheRoomThatIsLeft) {
  const auto values_that_fit = [this](WarmBuffer& warm) {
    size_t count = 0;
    while (loop_.Run(warm.Apply({Set(std::to_string(count), 100 * kKiB)}))) {
      ++count;
    }
    return count;
  };
  std::unique_ptr<WarmBuffer> first = factory_.NewWarmBuffer();
  // Of 4 MiB for all buffers, and 2 MiB for one of an engine's.
  EXPECT_EQ(values_that_fit(*first), 30);
  EXPECT_EQ(values_that_fit(*factory_.NewWarmBuffer()), 10);
  first.reset();
  EXPECT_EQ(values_that_fit(*factory_.NewWarmBuffer()), 30);
}

TEST_F(RocksTest, RefusesAMissingTableOrADamagedManifest) {
  MakeTables(3);
  const FakeFileStore::Files whole = store_.files;
  const uint64_t changes = store_.changes;
  store_.files.erase(store_.files.begin());
  EXPECT_THROW(Open(), Error);

  store_.files = whole;
  auto& edit = store_.files.at("MANIFEST").back();
  edit = std::make_shared<Bytes>(edit->substr(0, edit->size() - 1) + char(edit->back() ^ 1));
  EXPECT_THROW(Open(), Error);
  EXPECT_EQ(store_.changes, changes);
}

TEST_F(RocksTest, AFailedReadIsAnErrorAndHarmsNothing) {
  const auto engine = Open();
  loop_.Run(Fill(*engine, 100, 10 * kKiB));
  loop_.Run(engine->Flush());
  const auto snapshot = engine->TakeSnapshot();
  store_.reads_fail = true;
  EXPECT_TRUE(loop_.Run(Try(Blocking([&] { snapshot->Get("s50"); }))).Is(Fault::kUnavailable));
  EXPECT_TRUE(loop_.Run(Try(Blocking([&] { LastingRows(*snapshot); }))).Is(Fault::kUnavailable));
  store_.reads_fail = false;
  loop_.Run(Work(*engine, 1));
  ExpectExact(engine->TakeSnapshot());
}

TEST_F(RocksTest, PrefetchingReadsSideBySideAndChangesNoAnswer) {
  const auto engine = Open();
  loop_.Run(Fill(*engine, 100, 20 * kKiB));
  loop_.Run(engine->Flush());
  const auto snapshot = engine->TakeSnapshot();
  const auto workspace = OffLoop([&] { return Workspace::Create(*snapshot); });
  Transaction& transaction = workspace->Begin(snapshot, 1000);
  OffLoop([&] { transaction.Get("0"); });  // For the table's filter and index.
  const std::vector<ReadHint> hints = {{"10"}, {"20"}, {"30"}, {"40"}, {"50"}, {"missing"}};
  store_.reads_fail = true;
  OffLoop([&] { transaction.Prefetch(hints); });
  EXPECT_THROW(OffLoop([&] { transaction.Get("10"); }), Error);

  store_.reads_fail = false;
  store_.reads_wait_from = 0;
  auto prefetching = Blocking([&] { transaction.Prefetch(hints); });
  RunUntil([&] { return store_.waiting >= 2; });
  store_.reads_wait_from.reset();
  store_.released.Notify();
  loop_.Run(std::move(prefetching));
  store_.reads_fail = true;
  OffLoop([&] {
    transaction.SetString("20", "changed", 0);
    EXPECT_EQ(transaction.Get("10").value.size(), 20 * kKiB);
    EXPECT_EQ(transaction.Get("20").value, "changed");
    EXPECT_EQ(transaction.Get("missing").type, Transaction::Type::kNone);
  });
}

TEST_F(RocksTest, AFlushOutlastsFailingReads) {
  const auto engine = Open();
  store_.reads_fail = true;
  Scope scope;
  scope.Spawn(Work(*engine, 1));
  RunUntil([&] { return store_.reads >= 3; });
  store_.reads_fail = false;
  RunUntil([&] { return engine->flushed().position == log_.size(); });
}

TEST_F(RocksTest, ClosingAtAnyReadOfAFlushLosesNothing) {
  for (uint64_t read = 1; read <= 8; ++read) {
    store_.files.clear();
    log_.clear();
    auto engine = Open();
    for (int i = 0; i < 2; ++i) {
      loop_.Run(Fill(*engine, 80, 10 * kKiB));
      if (i == 0) loop_.Run(engine->Flush());
    }
    store_.reads_wait_from = store_.reads + read;
    {
      Scope scope;
      scope.Spawn(engine->Flush());
      RunUntil([&] { return store_.reads >= store_.reads_wait_from || scope.size() == 0; });
    }
    engine.reset();
    store_.reads_wait_from.reset();
    ExpectExact(Open()->TakeSnapshot());
  }
}

TEST_F(RocksTest, AScanAmongRangeDeletesIsExactOrFailsWhicheverReadFails) {
  const Bytes value(9 * kKiB, 'v');
  for (int table = 0; table < 3; ++table) {
    const auto engine = Open();
    for (int hash = 10 + table; hash < 40; hash += table + 1) {
      const Bytes key = std::to_string(hash);
      if (hash % 3 == 0) loop_.Run(engine->Apply({Append({{EffectKind::kDeleteFields, key}})}));
      for (const char* field : {"a", "b", "c"}) {
        loop_.Run(engine->Apply({Append({{EffectKind::kPutField, key, field, value}})}));
      }
    }
    loop_.Run(engine->Flush());
  }
  const Rows expected = LastingRows(*Overlay(EmptySnapshot(), log_, log_.size()));
  store_.is_writable = false;
  for (uint64_t read = 1;; ++read) {
    RocksEngineFactory cold_cache;
    const auto engine = loop_.Run(cold_cache.Open(store_));
    store_.failing_read = store_.reads + read;
    Rows seen;
    const auto scanned = loop_.Run(Try(Blocking([&, rows = engine->TakeSnapshot()] {
      rows->Scan("", "", [&](BytesView key, BytesView text) {
        seen.emplace_back(key, text);
        return true;
      });
    })));
    ASSERT_LE(seen.size(), expected.size());
    EXPECT_TRUE(std::equal(seen.begin(), seen.end(), expected.begin())) << read;
    const bool struck = store_.reads >= std::exchange(store_.failing_read, 0);
    EXPECT_EQ(scanned.ok(), !struck) << read;
    if (struck) continue;
    EXPECT_EQ(seen.size(), expected.size());
    EXPECT_GT(read, 3);
    break;
  }
}

TEST_F(RocksTest, ClosingEndsAReadInFlight) {
  auto engine = Open();
  loop_.Run(Fill(*engine, 100, 10 * kKiB));
  loop_.Run(engine->Flush());
  store_.reads_wait_from = 0;
  const auto snapshot = engine->TakeSnapshot();
  auto read = Blocking([snapshot] { snapshot->Get("s50"); });
  RunUntil([&] { return store_.waiting > 0; });
  engine.reset();
  EXPECT_EQ(store_.waiting, 0);
  EXPECT_TRUE(loop_.Run(Try(std::move(read))).Is(Fault::kUnavailable));
  EXPECT_THROW(OffLoop([&] { snapshot->Get("s50"); }), Error);
}

TEST_F(RocksTest, OpeningCanBeCancelledAtAnyRead) {
  MakeTables(3);
  Open();  // Fills the cache, so that each later opening reads as much as the next.
  store_.reads = 0;
  Open();
  for (uint64_t reads = store_.reads; reads > 0; --reads) {
    Gather<std::unique_ptr<Engine>> opening;
    store_.reads = 0;
    opening.Add(0, factory_.Open(store_));
    store_.reads_wait_from = reads;
    RunUntil([&] { return store_.reads >= reads; });
  }
  EXPECT_EQ(store_.waiting, 0);
  store_.reads_wait_from.reset();
  ExpectExact(Open()->TakeSnapshot());
}

TEST_F(RocksTest, ApplyWaitsForRoomAndThenHoldsMoreThanItsMemory) {
  const auto engine = Open();
  store_.mishap = FakeFileStore::Mishap::kWait;
  Scope scope;
  scope.Spawn(Fill(*engine, 800, 50 * kKiB));
  RunUntil([&] { return store_.waiting > 0; });
  EXPECT_LT(engine->applied().position * 50 * kKiB, 5 * kMiB);
  store_.mishap = FakeFileStore::Mishap::kFailAfter;
  store_.released.Notify();
  RunUntil([&] { return engine->applied().position == 800; });
  ExpectExact(engine->TakeSnapshot());
}

// A read recurses through all of them.
TEST_F(RocksTest, FewBuffersWaitToBeStoredHoweverSmallTheyAre) {
  RocksEngineFactory factory({.memory_bytes = 1024 * kMiB, .buffer_bytes = 16 * kKiB});
  const auto engine = loop_.Run(factory.Open(store_));
  store_.mishap = FakeFileStore::Mishap::kWait;
  Scope scope;
  scope.Spawn(Fill(*engine, 100, 16 * kKiB));
  RunUntil([&] { return store_.waiting > 0; });
  EXPECT_LE(engine->applied().position, 16);
  store_.mishap = FakeFileStore::Mishap::kFailAfter;
  store_.released.Notify();
  RunUntil([&] { return engine->applied().position == 100; });
  ExpectExact(engine->TakeSnapshot());
}

TEST_F(RocksTest, CompactionKeepsTheFirstTableBeneathAnOldSnapshot) {
  const auto engine = Open();
  loop_.Run(engine->Apply({Set("first", 10)}));
  loop_.Run(engine->Flush());
  const auto early = engine->TakeSnapshot();
  FlushAndCompact(*engine);
  FlushAndCompact(*engine);
  ExpectExact(early);
  ExpectExact(engine->TakeSnapshot());
}

TEST(ShapeOf, SpreadsLogsOverSevenFlushesAroundTheSameMean) {
  std::set<size_t> triggers;
  uint64_t sizes = 0;
  for (uint32_t log = 0; log < 7; ++log) {
    const TreeShape shape = ShapeOf(LogId{log}, 64 * kMiB, 1);
    triggers.insert(shape.level0_tables);
    sizes += shape.level0_bytes;
  }
  EXPECT_EQ(triggers, std::set<size_t>({5, 6, 7, 8, 9, 10, 11}));
  EXPECT_EQ(sizes, 7 * 256 * kMiB);
}

TEST_F(RocksTest, CountsTheFlushesThatACompactionOutlasts) {
  const auto engine = Open();
  const auto flush = [&] {
    loop_.Run(engine->Apply({Set("a", 10), Set("z", 10)}));
    loop_.Run(engine->Flush());
  };
  store_.compactions_wait = true;
  // The first table goes straight to the last level.
  for (int i = 0; i < 1 + 8; ++i) {
    flush();
  }
  EXPECT_EQ(engine->compaction_backlog(), 0U);
  flush();
  flush();
  EXPECT_EQ(engine->compaction_backlog(), 2U);

  store_.compactions_wait = false;
  store_.released.Notify();
  loop_.Run(engine->Settle());
  flush();
  EXPECT_EQ(engine->compaction_backlog(), 0U);
}

TEST_F(RocksTest, SettlingLeavesOnlyLiveTables) {
  const auto engine = Open();
  for (int i = 0; i < 3; ++i) {
    loop_.Run(engine->Apply({Set("same", 100 * kKiB)}));
    loop_.Run(engine->Flush());
  }
  loop_.Run(engine->Settle());
  EXPECT_LT(store_.StoredBytes(), 200 * kKiB);
}

TEST_F(RocksTest, CompactionDropsExpiredStringsThatNoSnapshotCanSee) {
  const auto engine = Open();
  const auto is_stored = [&](BytesView row_key) {
    return OffLoop([&, rows = engine->TakeSnapshot()] { return rows->Get(row_key).has_value(); });
  };
  loop_.Run(engine->Apply({Set("soon", 10, 4), Set("later", 10, 1'000'000)}));
  loop_.Run(engine->Flush());
  auto early = engine->TakeSnapshot();
  FlushAndCompact(*engine);
  ExpectExact(early);
  early.reset();
  FlushAndCompact(*engine);
  EXPECT_FALSE(is_stored("ssoon"));
  EXPECT_TRUE(is_stored("slater"));
}

TEST_F(RocksTest, ReclaimingFreesExpiredStringsInTheLastLevel) {
  const auto engine = Open();
  loop_.Run(engine->Apply({Set("zz", 100 * kKiB, 4)}));
  loop_.Run(engine->Flush());
  loop_.Run(engine->Reclaim());
  EXPECT_GT(store_.StoredBytes(), 50 * kKiB);
  for (int entry = 0; entry < 5; ++entry) {
    loop_.Run(engine->Apply({Set("a", 1)}));
  }
  loop_.Run(engine->Flush());
  loop_.Run(engine->Reclaim());
  EXPECT_LT(store_.StoredBytes(), 50 * kKiB);
}

TEST_F(RocksTest, LongKeysDoNotMakeEveryFlushRewriteTheManifest) {
  RocksEngineFactory factory({.buffer_bytes = 16 * kKiB});
  auto engine = loop_.Run(factory.Open(store_));
  const auto flush = [&](const Bytes& key) {
    // Each row fills a block, and so a table.
    loop_.Run(engine->Apply({Set(key, 700 * kKiB)}));
    loop_.Run(engine->Flush());
  };
  for (int i = 0; i < 40; ++i) {
    flush(std::to_string(i) + Bytes(20 * kKiB, 'k'));
  }
  loop_.Run(engine->Settle());
  engine.reset();
  ASSERT_GT(store_.SizeOf("MANIFEST"), 400 * kKiB);

  engine = loop_.Run(factory.Open(store_));
  flush("first");
  const auto start = store_.files["MANIFEST"].at(0);
  flush("second");
  flush("third");
  EXPECT_EQ(store_.files["MANIFEST"].at(0).get(), start.get());
}

// Prefix filters, partitioned filters and range deletes meet only in a tree of some size.
TEST_F(RocksTest, FindsEachHashAmongManyTablesAndLevels) {
  constexpr uint32_t kHashes = 3000;
  RocksEngineFactory factory({.buffer_bytes = 256 * kKiB});
  const auto engine = loop_.Run(factory.Open(store_));
  for (int entry = 0; entry < 2000; ++entry) {
    loop_.Run(engine->Apply({ChangeHashes(kHashes)}));
  }
  const auto model = Overlay(EmptySnapshot(), log_, log_.size());
  OffLoop([&, snapshot = engine->TakeSnapshot()] {
    for (uint32_t hash = 0; hash < kHashes; ++hash) {
      const Bytes prefix = RowKey(RowKind::kField, std::to_string(hash));
      const Bytes from = prefix + (hash % 2 ? "" : "5");
      ASSERT_EQ(LastingRows(*snapshot, from, PrefixEnd(prefix)),
                LastingRows(*model, from, PrefixEnd(prefix)));
    }
  });
  ExpectExact(engine->TakeSnapshot());
  EXPECT_GT(store_.files.size(), 8);
}

TEST_F(RocksTest, ThreadsShareTheCompactionOfTablesThatHavePiledUp) {
  RocksEngineFactory factory({.buffer_bytes = 256 * kKiB, .compaction_threads = 1});
  const auto engine = loop_.Run(factory.Open(store_));
  const auto flush = [&](int tables) {
    for (; tables > 0; --tables) {
      for (int entry = 0; entry < 12; ++entry) {
        loop_.Run(engine->Apply({ChangeHashes(300)}));
      }
      loop_.Run(engine->Flush());
    }
  };
  const auto release = [&] {
    store_.compactions_wait = false;
    store_.released.Notify();
  };
  store_.compactions_wait = true;
  flush(1 + 8);
  RunUntil([&] { return store_.open_writers == 1; });
  flush(20);
  const auto early = engine->TakeSnapshot();
  flush(20);

  // Lets the first compaction end, and holds up the next, which has all the other tables.
  store_.after_change = [&, before = store_.SizeOf("MANIFEST")] {
    store_.compactions_wait = store_.SizeOf("MANIFEST") != before;
  };
  release();
  RunUntil([&] { return store_.compactions_wait && store_.open_writers > 1; });
  // Other threads again then check the new tables, and they too must outlast a failed read.
  store_.after_change = [&] { store_.failing_read = store_.reads + 2; };
  const uint64_t read_for_clients = store_.bytes_read[Priority::kRead];
  release();
  loop_.Run(engine->Settle());
  store_.after_change = [] {};
  store_.failing_read = 0;
  EXPECT_EQ(store_.bytes_read[Priority::kRead], read_for_clients);
  EXPECT_EQ(store_.bytes_written[Priority::kRead], 0U);
  ExpectExact(early);
  ExpectExact(engine->TakeSnapshot());
}

TEST_F(RocksTest, SnapshotsStayExactWhileWritesGoOn) {
  const auto engine = Open();
  for (int i = 0; i < 20000; ++i) {
    i % 2 ? AppendRandom() : Set(std::to_string(random_() % 5000), 200);
  }
  Gather<Done> readers;
  for (size_t next = 0; next < log_.size(); next += 500) {
    loop_.Run(engine->Apply({log_.begin() + next, log_.begin() + next + 500}));
    readers.Add(0, Blocking([this, snapshot = engine->TakeSnapshot()] {
                  const Rows rows =
                      LastingRows(*Overlay(EmptySnapshot(), log_, snapshot->applied().position));
                  EXPECT_TRUE(LastingRows(*snapshot) == rows);
                  for (size_t i = 0; i < rows.size(); i += 7) {
                    EXPECT_EQ(snapshot->Get(rows[i].first), rows[i].second);
                  }
                }));
  }
  while (auto finished = loop_.Run(readers.Next())) {
    EXPECT_TRUE(finished->result.ok());
  }
}

}  // namespace
}  // namespace harbor
