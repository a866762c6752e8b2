// What every Engine must do. The simulator's engine is held to it too.

#include "log/rocks/rocks_engine.h"
#include "testkit/fakes/engine_fixture.h"
#include "testkit/fakes/memory_engine.h"

namespace harbor {
namespace {

using Mishap = FakeFileStore::Mishap;

// Enough flushes to start a compaction.
constexpr int kRounds = 10;

class EngineTest : public EngineFixture, public testing::WithParamInterface<std::string> {
 protected:
  std::unique_ptr<Engine> Open(FileStore& store) { return loop_.Run(factory_->Open(store)); }

  void ExpectOpensAtOrAfter(const FakeFileStore::Files& files, Position flushed, bool writable) {
    FakeFileStore copy;
    copy.files = files;
    copy.is_writable = writable;
    const auto engine = Open(copy);
    EXPECT_GE(engine->applied().position, flushed);
    EXPECT_EQ(engine->flushed().position, engine->applied().position);
    ExpectExact(engine->TakeSnapshot());
    // It must also be able to go on.
    loop_.Run(engine->Apply({log_.begin() + engine->applied().position, log_.end()}));
    if (writable) loop_.Run(engine->Flush());
    ExpectExact(engine->TakeSnapshot());
  }

  void Reset() {
    store_.files.clear();
    store_.changes = 0;
    log_.clear();
  }

  static std::unique_ptr<EngineFactory> NewFactory() {
    if (GetParam() == "Rocks") {
      return std::make_unique<RocksEngineFactory>(RocksOptions{.buffer_bytes = 16 * kKiB});
    }
    return std::make_unique<MemoryEngineFactory>(
        MemoryEngineOptions{.buffer_bytes = 8 * kKiB, .part_bytes = kKiB});
  }

  std::unique_ptr<EngineFactory> factory_ = NewFactory();
};

INSTANTIATE_TEST_SUITE_P(, EngineTest, testing::Values("Rocks", "Memory"),
                         [](const auto& info) { return info.param; });

TEST_P(EngineTest, MatchesItsLogThroughFlushesAndReopening) {
  auto engine = Open(store_);
  std::vector<std::shared_ptr<const Snapshot>> held(3, engine->TakeSnapshot());
  for (int step = 0; step < 1500 && !HasFailure(); ++step) {
    loop_.Run(engine->Apply({AppendRandom()}));
    ASSERT_EQ(engine->applied().position, log_.size());
    if (random_() % 40 == 0) loop_.Run(engine->Flush());
    if (step % 100 == 99) loop_.Run(engine->Reclaim());
    if (random_() % 100 == 0) held[random_() % held.size()] = engine->TakeSnapshot();
    if (random_() % 20 == 0) ExpectExact(engine->TakeSnapshot());
    if (random_() % 20 == 0) ExpectExact(held[random_() % held.size()]);
    if (random_() % 300 > 0) continue;
    const Position flushed = engine->flushed().position;
    engine.reset();
    engine = Open(store_);
    ASSERT_GE(engine->applied().position, flushed);
    loop_.Run(engine->Apply({log_.begin() + engine->applied().position, log_.end()}));
    held.assign(3, engine->TakeSnapshot());
  }
  EXPECT_GT(store_.bytes_written[Priority::kCompaction], 0);
}

TEST_P(EngineTest, EverySetOfFilesThatExistedOpens) {
  std::vector<std::pair<FakeFileStore::Files, Position>> images;
  // The second life starts from a manifest that it did not write.
  for (int life = 0; life < 2; ++life) {
    const auto engine = Open(store_);
    store_.after_change = [&] { images.emplace_back(store_.files, engine->flushed().position); };
    loop_.Run(Work(*engine, kRounds));
    RunUntil([&] { return store_.files.size() < kRounds; });
    EXPECT_EQ(engine->flushed().position, log_.size());
    store_.after_change = [] {};
  }
  for (const auto& [files, flushed] : images) {
    ExpectOpensAtOrAfter(files, flushed, false);
    ExpectOpensAtOrAfter(files, flushed, true);
  }
}

TEST_P(EngineTest, StopsChangingFilesAfterAnyFailedChange) {
  for (store_.mishap_at = 1; store_.mishap_at <= 50; ++store_.mishap_at) {
    for (const Mishap mishap : {Mishap::kFailBefore, Mishap::kFailAfter}) {
      Reset();
      store_.mishap = mishap;
      const auto engine = Open(store_);
      EXPECT_TRUE(loop_.Run(Try(Work(*engine, 1000))).Is(Fault::kFenced));
      RunUntil([&] { return store_.waiting == 0; });
      const uint64_t changes = store_.changes;
      EXPECT_FALSE(loop_.Run(Try(Work(*engine, 1))).ok());
      ExpectOpensAtOrAfter(store_.files, engine->flushed().position, true);
      EXPECT_EQ(store_.changes, changes);
    }
  }
}

TEST_P(EngineTest, ReadsAndClosesWhileAnyChangeWaits) {
  store_.mishap = Mishap::kWait;
  for (store_.mishap_at = 1; store_.mishap_at <= 50; ++store_.mishap_at) {
    Reset();
    auto engine = Open(store_);
    Scope scope;
    scope.Spawn(Work(*engine, 1000));
    RunUntil([&] { return store_.changes >= store_.mishap_at; });
    ExpectExact(engine->TakeSnapshot());
    const Position flushed = engine->flushed().position;
    scope.Cancel();
    engine.reset();
    EXPECT_EQ(store_.waiting, 0);
    EXPECT_EQ(store_.open_writers, 0);
    const uint64_t calls = store_.changes + store_.reads;
    ExpectOpensAtOrAfter(store_.files, flushed, true);
    EXPECT_EQ(store_.changes + store_.reads, calls);
  }
}

TEST_P(EngineTest, FlushesLoadedRowsThoughThePositionStays) {
  auto engine = Open(store_);
  loop_.Run(engine->Load({{"sa", Bytes("\0x", 2)}}, {7, 70}));
  loop_.Run(engine->Flush());
  loop_.Run(engine->Load({{"f\1ab", "y"}}, {7, 70}));
  loop_.Run(engine->Flush());
  EXPECT_THROW(loop_.Run(engine->Load({{"?", ""}}, {7, 70})), Error);
  engine.reset();
  engine = Open(store_);
  EXPECT_EQ(engine->applied().position, 7);
  EXPECT_EQ(OffLoop([rows = engine->TakeSnapshot()] { return LastingRows(*rows); }),
            (Rows{{"f\1ab", "y"}, {"sa", Bytes("\0x", 2)}}));
}

TEST_P(EngineTest, NeverOpensEmptyForWantOfARead) {
  loop_.Run(Work(*Open(store_), 2));
  store_.reads_fail = true;
  EXPECT_TRUE(loop_.Run(Try(factory_->Open(store_))).Is(Fault::kUnavailable));
  ExpectOpensAtOrAfter(store_.files, log_.size(), true);
}

}  // namespace
}  // namespace harbor
