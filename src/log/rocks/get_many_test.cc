#include "log/rocks/get_many.h"

#include "log/rocks/rocks_engine.h"
#include "testing/fakes/engine_fixture.h"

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

TEST(ReadWindow, NarrowsQuicklyWhenBatchesAreSlowAndWidensSlowly) {
  FlowWindow window(ReadHelpers::kWindowShape);
  const auto note = [&window](int batches, Duration took) {
    for (; batches > 0; --batches) {
      window.NoteReturn(window.width(), took);
    }
    return window.width();
  };
  EXPECT_EQ(note(1000, 1ms), 512);
  EXPECT_EQ(note(13, 50ms), 16);
  EXPECT_LT(note(8, 1ms), 32);
}

}  // namespace
}  // namespace harbor
