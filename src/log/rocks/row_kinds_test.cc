#include "log/rocks/table_cuts.h"
#include "log/state/rows.h"
#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

// The sweeper looks every second, and would hold a row of each run at once.
TEST_F(RocksTest, LookingForDeadlinesReadsNoLargeRow) {
  RocksEngineFactory factory;
  auto engine = loop_.Run(factory.Open(store_));
  for (const size_t bytes : {TableCuts::kLargeRowBytes, 2 * kMiB, TableCuts::kLargeRowBytes}) {
    loop_.Run(engine->Apply({Set("a", bytes)}));
    loop_.Run(engine->Flush());
  }
  loop_.Run(
      engine->Apply({Append({{.kind = EffectKind::kPutDeadline, .key = "h", .due_ms = 1000}})}));
  loop_.Run(engine->Flush());
  store_.bytes_read.clear();
  const auto snapshot = engine->TakeSnapshot();
  const size_t deadlines = OffLoop([&] {
    size_t count = 0;
    const Bytes first = RowKey(RowKind::kDeadline, "");
    snapshot->Scan(first, PrefixEnd(first), [&](BytesView, BytesView) { return ++count; });
    return count;
  });
  EXPECT_EQ(deadlines, 1);
  EXPECT_LT(store_.bytes_read[Priority::kRead], kMiB);
}

}  // namespace
}  // namespace harbor
