#include "log/rocks/get_many.h"

#include "core/runtime/promise.h"
#include "log/rocks/rocks_engine.h"
#include "testkit/fakes/engine_fixture.h"

namespace harbor {
namespace {

// Each row has a block of its own, and only the first is cached, with its filter and index.
class ColdRows : public EngineFixture {
 protected:
  void Write(size_t rows, size_t bytes) {
    for (size_t i = 0; i < rows; ++i) {
      const Bytes key = std::to_string(keys_.size());
      Bytes value(bytes, '\0');
      std::ranges::generate(value, std::ref(random_));
      loop_.Run(
          engine_->Apply({Append({{.kind = EffectKind::kPutString, .key = key, .value = value}})}));
      keys_.push_back(RowKey(RowKind::kString, key));
    }
    loop_.Run(engine_->Flush());
    OffLoop([this, snapshot = engine_->TakeSnapshot()] { snapshot->Get(keys_.front()); });
  }

  Task<FetchedRows> StartGetMany() {
    return Blocking(
        [this, snapshot = engine_->TakeSnapshot()] { return snapshot->GetMany(keys_); });
  }

  void ExpectRight(const FetchedRows& rows) {
    const auto model = Overlay(EmptySnapshot(), log_, log_.size());
    for (const auto& [key, value] : rows) {
      EXPECT_TRUE(value == model->Get(key)) << key;
    }
  }

  RocksEngineFactory factory_{{}};
  std::unique_ptr<Engine> engine_ = loop_.Run(factory_.Open(store_));
  std::vector<Bytes> keys_;
};

TEST_F(ColdRows, AreAskedForAllAtOnceAndEachOnce) {
  Write(30, 20 * kKiB);
  const uint64_t before = store_.reads;
  store_.reads_wait_from = 0;
  Task<FetchedRows> getting = StartGetMany();
  // More than there are threads to help.
  RunUntil([&] { return store_.waiting >= 29; });
  store_.reads_wait_from.reset();
  store_.released.Notify();
  const FetchedRows rows = loop_.Run(std::move(getting));
  EXPECT_EQ(rows.size(), 30);
  ExpectRight(rows);
  EXPECT_LE(store_.reads - before, 30);
}

TEST_F(ColdRows, ComeInSeveralBatchesAndBesideLargeOnes) {
  Write(150, 17 * kKiB);
  Write(5, 100 * kKiB);
  const FetchedRows rows = loop_.Run(StartGetMany());
  EXPECT_EQ(rows.size(), 155);
  ExpectRight(rows);
}

TEST_F(ColdRows, AreLeftOutAfterAFailedReadAndNeverTakenForMissing) {
  Write(30, 20 * kKiB);
  store_.failing_read = store_.reads + 10;
  const FetchedRows rows = loop_.Run(StartGetMany());
  EXPECT_EQ(rows.size(), 29);
  ExpectRight(rows);
  EXPECT_EQ(loop_.Run(StartGetMany()).size(), 30);
}

TEST_F(ColdRows, AreGivenUpWhenTheEngineCloses) {
  Write(30, 20 * kKiB);
  store_.reads_wait_from = 0;
  Task<FetchedRows> getting = StartGetMany();
  RunUntil([&] { return store_.waiting >= 29; });
  engine_.reset();
  const FetchedRows rows = loop_.Run(std::move(getting));
  EXPECT_LE(rows.size(), 1);
  ExpectRight(rows);
}

TEST_F(ColdRows, ComeOnTheLoopUnlessTheyAreLargeOrTheEngineCloses) {
  Write(20, 5 * kKiB);
  Write(1, 100 * kKiB);
  const auto snapshot = engine_->TakeSnapshot();
  const auto get = [&](size_t from, size_t to) {
    return snapshot->GetOnLoop({keys_.begin() + from, keys_.begin() + to});
  };
  const FetchedRows rows = loop_.Run(get(0, 10));
  EXPECT_EQ(rows.size(), 10);
  ExpectRight(rows);
  EXPECT_TRUE(loop_.Run(get(20, 21)).empty());

  store_.reads_wait_from = 0;
  Scope scope;
  const Future<FetchedRows> getting = Start(scope, get(11, 20));
  RunUntil([&] { return store_.waiting > 0; });
  engine_.reset();
  EXPECT_TRUE(loop_.Run(getting.Get()).empty());
}

// Each batch takes as long as the slowest of many busy holders.
TEST_F(ColdRows, ComeInOneRoundTripAfterManySlowOnes) {
  constexpr size_t kRows = 90;
  Write(kRows, 5 * kKiB);
  store_.delay = 40ms;
  const auto snapshot = engine_->TakeSnapshot();
  for (int batch = 0; batch < 10; ++batch) {
    OffLoop([&] { snapshot->Get(std::exchange(keys_.back(), {})); });
    keys_.pop_back();
  }
  store_.reads_wait_from = 0;
  Task<FetchedRows> getting = StartGetMany();
  RunUntil([&] { return store_.waiting >= keys_.size() - 1; });
  store_.reads_wait_from.reset();
  store_.released.Notify();
  EXPECT_EQ(loop_.Run(std::move(getting)).size(), keys_.size());
}

TEST(ReadWindow, NarrowsOnlyWhileManyBatchesAreVerySlow) {
  FlowWindow window(ReadHelpers::kWindowShape);
  const auto width_when_slow = [&window](int one_in) {
    for (int batch = 0; batch < 1000; ++batch) {
      window.NoteReturn(window.width(), batch % one_in == 0 ? 1s : 40ms);
    }
    return window.width();
  };
  EXPECT_EQ(width_when_slow(10), 512);
  EXPECT_EQ(width_when_slow(1), 128);
  EXPECT_EQ(width_when_slow(10), 512);
}

}  // namespace
}  // namespace harbor
