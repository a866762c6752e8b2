#include "core/runtime/promise.h"
#include "log/state/erasure.h"
#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

class Purging : public RocksTest {
 protected:
  // The erased keys are the last of their tables.
  Purging() {
    loop_.Run(engine_->Apply({Append({{EffectKind::kPutField, kHash, "field", "value"}})}));
    loop_.Run(engine_->Flush());
    loop_.Run(engine_->Apply({Set("kept", kValueBytes), Set(kString, kValueBytes)}));
    loop_.Run(engine_->Flush());
    loop_.Run(engine_->Reclaim());
  }

  void Delete() {
    loop_.Run(engine_->Apply(
        {Append({{EffectKind::kDeleteString, kString}, {EffectKind::kDeleteFields, kHash}})}));
    loop_.Run(engine_->Flush());
  }

  Task<bool> Purge() { return dynamic_cast<HasPurge&>(*engine_).Purge(); }

  bool ManifestNames(BytesView key) {
    const Bytes manifest = loop_.Run(store_.Read("MANIFEST", 0, kGiB, Priority::kRead));
    return manifest.find(key) != Bytes::npos;
  }

  void ExpectExactWhenReopened() {
    engine_.reset();
    engine_ = Open();
    EXPECT_EQ(engine_->applied().position, log_.size());
    ExpectExact(engine_->TakeSnapshot());
  }

  static constexpr size_t kValueBytes = 100 * kKiB;
  static constexpr BytesView kString = "z4929173605828471";
  static constexpr BytesView kHash = "5500005555555559";
  std::unique_ptr<Engine> engine_ = Open();
};

TEST_F(Purging, WaitsForAnEarlierSnapshotAndNotForALaterOne) {
  auto earlier = engine_->TakeSnapshot();
  Delete();
  const auto later = engine_->TakeSnapshot();
  Scope scope;
  const Future<bool> purged = Start(scope, Purge());
  const Instant until = Now() + 500ms;
  RunUntil([&] { return Now() > until; });
  ExpectExact(std::exchange(earlier, nullptr));
  EXPECT_TRUE(loop_.Run(purged.Get()));
  EXPECT_LT(store_.StoredBytes(), kValueBytes * 3 / 2);
  ExpectExact(later);
}

TEST_F(Purging, NeedsNoFlushToForgetASnapshotThatIsGone) {
  auto earlier = engine_->TakeSnapshot();
  Delete();
  earlier.reset();
  EXPECT_TRUE(loop_.Run(Purge()));
  EXPECT_LT(store_.StoredBytes(), kValueBytes * 3 / 2);
}

TEST_F(Purging, SaysThatItLackedRoom) {
  Delete();
  store_.compactions_fit_below = 1;
  EXPECT_FALSE(loop_.Run(Purge()));
  store_.compactions_fit_below = UINT64_MAX;
  EXPECT_TRUE(loop_.Run(Purge()));
  EXPECT_LT(store_.StoredBytes(), kValueBytes * 3 / 2);
}

TEST_F(Purging, LeavesNoDeletedKeyInTheManifest) {
  Delete();
  EXPECT_TRUE(ManifestNames(kString) && ManifestNames(kHash));
  EXPECT_TRUE(loop_.Run(Purge()));
  EXPECT_TRUE(ManifestNames("kept"));
  EXPECT_FALSE(ManifestNames(kString));
  EXPECT_FALSE(ManifestNames(kHash));
  ExpectExactWhenReopened();
}

// Long keys make RocksDB start new manifests.
TEST_F(Purging, EveryManifestThatIsStoredBesideOtherWorkOpens) {
  std::vector<FakeFileStore::Files> states;
  store_.after_change = [&] { states.push_back(store_.files); };
  for (int round = 0; round < 6; ++round) {
    loop_.Run(engine_->Apply({Set(Bytes(20 * kKiB, 'z') + std::to_string(round), 1)}));
    Scope scope;
    const Future<bool> purged = Start(scope, Purge());
    loop_.Run(Work(*engine_, 4));
    EXPECT_TRUE(loop_.Run(purged.Get()));
  }
  store_.after_change = [] {};
  ExpectExactWhenReopened();
  store_.is_writable = false;
  for (FakeFileStore::Files& state : states) {
    engine_.reset();
    store_.files = std::move(state);
    engine_ = Open();
    ExpectExact(engine_->TakeSnapshot());
  }
}

}  // namespace
}  // namespace harbor
