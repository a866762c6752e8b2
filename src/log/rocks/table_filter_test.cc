#include "log/rocks/table_filter.h"

#include "core/system/posix_disk.h"
#include "log/rocks/rocks_engine.h"
#include "testkit/fakes/engine_fixture.h"
#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

// A run, a flushed table and a write buffer, each with strings, hashes and fields. Keys share
// starts of several lengths, and only those of even numbers are ever written.
class Filters : public EngineFixture {
 protected:
  static constexpr int kKeys = 90000;

  Filters() {
    const auto cache = std::make_shared<LocalCache>(std::make_shared<PosixDisk>(folder_ / ""));
    cache->Tidy(kGiB, {});
    factory_.emplace(RocksOptions{.memory_bytes = 64 * kMiB, .local_cache = cache});
    engine_ = loop_.Run(factory_->Open(store_));
    Write(2);
    loop_.Run(engine_->Flush());
    loop_.Run(engine_->Reclaim());
    Write(14);
    loop_.Run(engine_->Flush());
    Write(202);
  }

  static Bytes KeyOf(int number) {
    constexpr std::array kStarts = {"", "payment:", "payment:of a long and common name:"};
    return fmt::format("{}{}", kStarts[number % 3], number);
  }

  void Write(int step) {
    std::deque<Bytes> keys;
    std::vector<Effect> effects;
    for (int i = 0; i < kKeys; i += step) {
      const BytesView key = keys.emplace_back(KeyOf(i));
      if (random_() % 2 == 0) {
        effects.push_back({.kind = EffectKind::kPutString, .key = key, .value = "v"});
      } else if (random_() % 4 == 0) {
        effects.push_back({.kind = EffectKind::kDeleteString, .key = key});
      } else {
        effects.push_back({.kind = EffectKind::kPutField, .key = key, .field = "f", .value = "v"});
        effects.push_back({.kind = EffectKind::kPutHash, .key = key, .field_count = 1});
      }
    }
    loop_.Run(engine_->Apply({Append(effects)}));
  }

  // Looks some rows up, which loads the filters. Then yields the share of unwritten keys that are
  // known to be absent, and checks that no row that exists is.
  double ShareKnownAbsent(RowKind kind) {
    const auto model = Overlay(EmptySnapshot(), log_, log_.size());
    const auto snapshot = engine_->TakeSnapshot();
    OffLoop([&] {
      for (int i = 0; i < kKeys; i += 97) {
        const Bytes row_key = RowKey(kind, KeyOf(i), "f");
        EXPECT_EQ(snapshot->Get(row_key), model->Get(row_key));
      }
    });
    int known = 0;
    for (int i = 0; i < kKeys; ++i) {
      const Bytes row_key = RowKey(kind, KeyOf(i), "f");
      if (!snapshot->KnownAbsent(row_key)) continue;
      EXPECT_FALSE(model->Get(row_key)) << row_key;
      known += i % 2;
    }
    return 2.0 * known / kKeys;
  }

  ScratchFolder folder_;
  std::optional<RocksEngineFactory> factory_;
  std::unique_ptr<Engine> engine_;
};

TEST_F(Filters, RuleOutNearlyAllAbsentRowsAndNoOthers) {
  for (const RowKind kind : {RowKind::kString, RowKind::kHash, RowKind::kField}) {
    EXPECT_GT(ShareKnownAbsent(kind), 0.99);
  }
}

TEST_F(Filters, LeaveMemoryWhenTheCacheShrinksAndThoseOfHashesLast) {
  ASSERT_GT(ShareKnownAbsent(RowKind::kField), 0.99);
  factory_->ScaleMemory(/*cache_share=*/1.0 / 106, /*buffers_share=*/1);
  EXPECT_GT(ShareKnownAbsent(RowKind::kHash), 0.99);
  EXPECT_LT(ShareKnownAbsent(RowKind::kField), 0.01);
  factory_->ScaleMemory(/*cache_share=*/0, /*buffers_share=*/1);
  EXPECT_LT(ShareKnownAbsent(RowKind::kHash), 0.01);
}

}  // namespace
}  // namespace harbor
