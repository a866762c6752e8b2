// Compaction frees the space of deleted rows, though the disks have little room for its own tables.

#include <gtest/gtest-spi.h>

#include "core/runtime/promise.h"
#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

class FullDisks : public RocksTest {
 protected:
  static constexpr size_t kFlushBytes = 64 * kKiB;
  static constexpr size_t kValueBytes = 500;

  void Write(int flushes) {
    for (; flushes > 0; --flushes) {
      for (int row = 0; row < 64; ++row) {
        loop_.Run(
            engine_->Apply({Set(keys_.emplace_back(std::to_string(random_())), kValueBytes)}));
      }
      loop_.Run(engine_->Flush());
    }
  }

  void WriteHashes(size_t hashes, size_t fields_each, size_t value_bytes) {
    while (keys_.size() < hashes) {
      std::deque<Bytes> strings;
      std::vector<Effect> fields(
          fields_each, {EffectKind::kPutField, keys_.emplace_back(std::to_string(random_()))});
      for (Effect& field : fields) {
        field.field = strings.emplace_back(std::to_string(random_()));
        field.value = strings.emplace_back(RandomBytes(value_bytes));
      }
      loop_.Run(engine_->Apply({Append(fields)}));
    }
    loop_.Run(engine_->Flush());
    loop_.Run(engine_->Reclaim());
  }

  // Three keys in four.
  void Delete(EffectKind kind) {
    std::vector<Effect> deletes;
    for (size_t i = 0; i < keys_.size(); ++i) {
      if (i % 4 != 0) deletes.push_back({kind, keys_[i]});
    }
    loop_.Run(engine_->Apply({Append(deletes)}));
    loop_.Run(engine_->Flush());
  }

  // A compaction may use six flushes' worth of the least reserve.
  void ExpectHalfFreed() {
    const uint64_t full = store_.StoredBytes();
    store_.compactions_fit_below = full + 5 * kFlushBytes;
    store_.compactions_wait = false;
    store_.released.Notify();
    loop_.Run(engine_->Reclaim());
    EXPECT_LT(store_.StoredBytes(), full / 2);
    ExpectExactNowAndWhenReopened();
  }

  void ExpectExactNowAndWhenReopened() {
    ExpectExact(engine_->TakeSnapshot());
    engine_.reset();
    ExpectExact(Open()->TakeSnapshot());
  }

  std::vector<Bytes> keys_;
  RocksEngineFactory small_{{.buffer_bytes = kFlushBytes}};
  std::unique_ptr<Engine> engine_ = loop_.Run(small_.Open(store_));
};

TEST_F(FullDisks, AreFreedThoughOneTableOfDeletesSpansARun) {
  store_.compactions_wait = true;
  Write(50);
  store_.compactions_wait = false;
  store_.released.Notify();
  Write(150);
  loop_.Run(engine_->Reclaim());
  keys_.resize(keys_.size() * 3 / 4);
  Delete(EffectKind::kDeleteString);
  ExpectHalfFreed();
}

TEST_F(FullDisks, AreFreedThoughCompactionIsFarBehind) {
  store_.compactions_wait = true;
  Write(50);
  Delete(EffectKind::kDeleteString);
  ExpectHalfFreed();
}

// They have too many fields for a flush to list, and so leave range deletes.
TEST_F(FullDisks, AreFreedOfLargeHashes) {
  WriteHashes(320, 300, 40);
  keys_.resize(keys_.size() * 3 / 4);
  Delete(EffectKind::kDeleteFields);
  ExpectHalfFreed();
}

// Deletes of their fields would take nearly as much space as the fields.
TEST_F(FullDisks, AreFreedOfHashesWhoseFieldsAFlushWouldList) {
  WriteHashes(2000, 40, 4);
  store_.is_full = true;
  const uint64_t flushed = store_.bytes_written[Priority::kFlush];
  Delete(EffectKind::kDeleteFields);
  EXPECT_LT(store_.bytes_written[Priority::kFlush] - flushed, keys_.size() * 100);
  ExpectHalfFreed();
}

TEST_F(FullDisks, KeepHashesExactThatAreDeletedAndWrittenAgain) {
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  for (int step = 0; step < 300; ++step) {
    store_.is_full = random_() % 4 != 0;
    loop_.Run(engine_->Apply({ChangeHashes(20)}));
    if (step % 3 == 0) loop_.Run(engine_->Flush());
    if (step % 50 == 0) snapshots.push_back(engine_->TakeSnapshot());
  }
  for (const auto& snapshot : snapshots) {
    ExpectExact(snapshot);
  }
  ExpectExactNowAndWhenReopened();
}

// These tables have several parts, so the refusal comes in the middle of one.
TEST_F(FullDisks, KeepServingIfNoMergeFits) {
  for (const BytesView key : {"a", "b", "c", "a", "b", "c"}) {
    loop_.Run(engine_->Apply({Set(key, 5 * kMiB)}));
    loop_.Run(engine_->Flush());
  }
  loop_.Run(engine_->Reclaim());
  engine_.reset();
  const uint64_t full = store_.StoredBytes();
  store_.compactions_fit_below = full + 3 * kMiB;
  engine_ = Open();
  loop_.Run(engine_->Reclaim());
  EXPECT_GT(store_.refusals, 0);
  ExpectExact(engine_->TakeSnapshot());

  // This merge writes nothing, and comes after those that do not fit.
  loop_.Run(engine_->Apply({Append({{EffectKind::kDeleteString, "c"}})}));
  loop_.Run(engine_->Flush());
  loop_.Run(engine_->Reclaim());
  EXPECT_LT(store_.StoredBytes(), full - 4 * kMiB);
  ExpectExactNowAndWhenReopened();
}

TEST_F(FullDisks, LeaveEverySnapshotExactWhicheverMergesAreRefused) {
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  for (int step = 0; step < 120; ++step) {
    store_.compactions_fit_below = store_.StoredBytes() + random_() % (4 * kFlushBytes);
    loop_.Run(engine_->Apply({ChangeHashes(8)}));
    Write(1);
    if (step % 30 == 10) Delete(EffectKind::kDeleteString);
    if (step % 30 == 20) snapshots.push_back(engine_->TakeSnapshot());
    if (step % 20 == 19) loop_.Run(engine_->Reclaim());
  }
  EXPECT_GT(store_.refusals, 0);
  for (const auto& snapshot : snapshots) {
    ExpectExact(snapshot);
  }
  ExpectExactNowAndWhenReopened();
}

// Only a flush lets the log be trimmed, which may be what makes room for a merge.
TEST_F(FullDisks, TakeFlushesThoughLevel0IsFullAndCannotBeMerged) {
  store_.compactions_fit_below = 0;
  Write(80);
  Delete(EffectKind::kDeleteString);
  const uint64_t full = store_.StoredBytes();
  store_.compactions_fit_below = full + 5 * kFlushBytes;
  // Each table becomes a run, and there are too few levels for one round to take all.
  for (int rounds = 0; store_.StoredBytes() >= full / 2; ++rounds) {
    ASSERT_LT(rounds, 10);
    loop_.Run(engine_->Reclaim());
  }
  ExpectExactNowAndWhenReopened();
}

Task<> GiveUpLater() { co_await Sleep(20s); }

TEST_F(FullDisks, ShowAllThatIsCommittedThoughNoFlushFits) {
  store_.is_full = true;
  store_.mishap = FakeFileStore::Mishap::kWait;
  store_.mishap_at = store_.changes + 1;
  for (int key = 0; key < 40; ++key) {
    const auto run = Set(std::to_string(key), kFlushBytes);
    loop_.Run(FirstOf(engine_->Apply({run}), GiveUpLater()));
    ASSERT_EQ(engine_->applied().position, run->last);
  }
  ExpectExact(engine_->TakeSnapshot());
  store_.mishap_at = UINT64_MAX;
  store_.released.Notify();
  loop_.Run(engine_->Flush());
  ExpectExactNowAndWhenReopened();
}

// See journal/bugs/disks-too-full-for-any-merge.md.
using OpenBugOfFullDisks = FullDisks;
TEST_F(OpenBugOfFullDisks, NothingIsFreedOnceNoMergeFits) {
  Write(50);
  loop_.Run(engine_->Reclaim());
  // A probe may still hold replaced tables, whose room a merge could then use.
  loop_.Run(engine_->Settle());
  const uint64_t full = store_.StoredBytes();
  store_.compactions_fit_below = full;
  Delete(EffectKind::kDeleteString);
  loop_.Run(engine_->Reclaim());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(store_.StoredBytes(), full / 2), "StoredBytes");
}

}  // namespace
}  // namespace harbor
