// A read in a log's line for small ones must give up at a large row, and not wait there for memory.

#include "log/state/large_rows.h"
#include "log/state/rows.h"
#include "log/state/workspace.h"
#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

class LargeFields : public RocksTest {
 protected:
  void Put(BytesView key, BytesView field, BytesView value) {
    loop_.Run(engine_->Apply({Append({{EffectKind::kPutField, key, field, value}})}));
  }

  // RocksDB reads ahead from the third block on.
  void PutManySmall(BytesView key) {
    for (int field = 0; field < 100; ++field) {
      Put(key, std::to_string(field), RandomBytes(kKiB));
    }
  }

  // The number of fields, unless the scan gives up.
  std::optional<size_t> Scan(BytesView key, bool is_for_small_rows) {
    return OffLoop([&, snapshot = engine_->TakeSnapshot()]() -> std::optional<size_t> {
      const LargeRowTurn turn(is_for_small_rows);
      try {
        size_t fields = 0;
        Reading::Create(snapshot, 0)->transaction().ScanFields(key, "", [&](BytesView, BytesView) {
          return ++fields > 0;
        });
        return fields;
      } catch (const NeedsThread&) {
        return std::nullopt;
      }
    });
  }

  void ExpectOnlyInTheSecondLine(BytesView key, size_t fields) {
    store_.bytes_read.clear();
    EXPECT_EQ(Scan(key, /*is_for_small_rows=*/true), std::nullopt) << key;
    EXPECT_LT(store_.bytes_read[Priority::kRead], kMiB) << key;
    EXPECT_EQ(Scan(key, /*is_for_small_rows=*/false), fields) << key;
  }

  RocksEngineFactory roomy_;
  const std::unique_ptr<Engine> engine_ = loop_.Run(roomy_.Open(store_));
};

TEST_F(LargeFields, StopAScanInTheWriteBuffer) {
  Put("h", "f", RandomBytes(4 * kMiB));
  ExpectOnlyInTheSecondLine("h", 1);
}

TEST_F(LargeFields, StopAScanBeforeTheyAreFetchedFromATable) {
  for (const Bytes& value : {RandomBytes(4 * kMiB), Bytes(4 * kMiB, 'v')}) {
    Put("first", "f", value);
    PutManySmall("later");
    Put("later", "f", value);
    loop_.Run(engine_->Flush());
    loop_.Run(engine_->Reclaim());
    ExpectOnlyInTheSecondLine("first", 1);
    ExpectOnlyInTheSecondLine("later", 101);
  }
}

TEST_F(LargeFields, StopALookupEvenAmongRangeDeletes) {
  const auto look_up = [&] {
    return OffLoop([snapshot = engine_->TakeSnapshot()] {
      const LargeRowTurn turn(/*is_for_small_rows=*/true);
      EXPECT_THROW(snapshot->Get(RowKey(RowKind::kField, "h", "f")), NeedsThread);
    });
  };
  Put("h", "f", RandomBytes(4 * kMiB));
  loop_.Run(engine_->Flush());
  look_up();
  loop_.Run(engine_->Apply({Append({{EffectKind::kDeleteFields, "h"}})}));
  Put("h", "f", RandomBytes(4 * kMiB));
  loop_.Run(engine_->Flush());
  look_up();
}

TEST_F(LargeFields, StopNoScanOfASmallHashInTheirTable) {
  PutManySmall("a");
  PutManySmall("b");
  PutManySmall("c");
  Put("d", "f", RandomBytes(4 * kMiB));
  loop_.Run(engine_->Flush());
  EXPECT_EQ(Scan("a", /*is_for_small_rows=*/true), 100);
}

}  // namespace
}  // namespace harbor
