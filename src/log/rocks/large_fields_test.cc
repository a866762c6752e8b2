// A read in a log's line for small ones must give up at a large row, and not wait there for memory.

#include <gtest/gtest-spi.h>

#include "log/state/large_rows.h"
#include "log/state/rows.h"
#include "log/state/transaction.h"
#include "testing/fakes/rocks_fixture.h"

namespace harbor {
namespace {

using OpenBug = RocksTest;

TEST_F(OpenBug, AScanOfALargeFieldInATableKeepsItsPlaceAmongSmallReads) {
  const auto engine = Open();
  const Bytes value = RandomBytes(4 * kMiB);
  loop_.Run(engine->Apply(
      {Append({{.kind = EffectKind::kPutField, .key = "h", .field = "f", .value = value}})}));
  loop_.Run(engine->Flush());
  const auto snapshot = engine->TakeSnapshot();
  const auto gives_up = [&](const std::function<void()>& read) {
    return OffLoop([&] {
      const LargeRowTurn turn(/*is_for_small_rows=*/true);
      try {
        read();
        return false;
      } catch (const NeedsThread&) {
        return true;
      }
    });
  };

  ASSERT_TRUE(gives_up([&] { snapshot->Get(RowKey(RowKind::kField, "h", "f")); }));
  const Bytes fields = RowKey(RowKind::kField, "h");
  const bool scan_gives_up = gives_up([&] {
    snapshot->Scan(fields, PrefixEnd(fields), [](BytesView, BytesView) { return true; });
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(scan_gives_up), "scan_gives_up");
}

}  // namespace
}  // namespace harbor
