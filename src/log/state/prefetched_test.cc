#include "log/state/prefetched.h"

#include <gtest/gtest.h>

#include "log/state/overlay.h"
#include "log/state/rows.h"
#include "log/state/workspace.h"

namespace harbor {
namespace {

using Reach = Prefetched::Reach;

// Has a live string, a small and a large hash, and a hash beside an expired string.
class Prefetching : public testing::Test {
 protected:
  Prefetching() {
    Transaction& transaction = workspace_->Begin(EmptySnapshot(), 10);
    transaction.SetString("string", "v", 0);
    transaction.SetString("both", "v", 5);
    transaction.SetField("both", "a", "1");
    transaction.SetField("small", "a", "1");
    transaction.SetField("small", "b", "2");
    for (int i = 0; i < 200; ++i) {
      transaction.SetField("large", std::to_string(i), "v");
    }
    transaction.EndEntry();
    stored_ = Overlay(EmptySnapshot(), {workspace_->Finish(false)}, 1);
  }

  // A transaction that can read only what these hints fetch.
  Transaction& With(const std::vector<ReadHint>& hints) {
    const auto rows = std::make_shared<Prefetched>();
    EXPECT_EQ(rows->Fetch(*stored_, hints, true, Reach::kAll), std::vector<bool>(hints.size()));
    Transaction& transaction = workspace_->Begin(stored_, 10);
    EXPECT_TRUE(workspace_->Use(rows));
    workspace_->SetOnLoop(true);
    return transaction;
  }

  std::unique_ptr<Workspace> workspace_ = Workspace::Create(*EmptySnapshot());
  std::shared_ptr<const Snapshot> stored_;
};

TEST_F(Prefetching, StopsOnceTheRowsKeysAreLarge) {
  const Bytes key(kMaxKeyBytes, 'k');
  Transaction& transaction = workspace_->Begin(stored_, 10);
  transaction.SetField(key, "a", "1");
  transaction.EndEntry();
  stored_ = Overlay(stored_, {workspace_->Finish(false)}, 2);
  std::vector<Bytes> fields(1000);
  std::vector<ReadHint> hints;
  for (Bytes& field : fields) {
    hints.push_back({key, field = std::to_string(hints.size())});
  }
  Prefetched rows;
  EXPECT_TRUE(rows.Fetch(*stored_, hints, true, Reach::kAll).back());
  EXPECT_LT(rows.bytes(), 8 * kMiB);
}

TEST_F(Prefetching, CoversAllThatTheHintedCommandsRead) {
  Transaction& transaction = With({{"string"},
                                   {"both", "a"},
                                   {"new", "a"},
                                   {"large", "7"},
                                   {.key = "replaced", .only_replaced = true}});
  transaction.SetString("string", transaction.Get("string").value + "2", 0);
  transaction.SetString("replaced", "v", 0);
  EXPECT_EQ(transaction.Get("both").type, Transaction::Type::kHash);
  EXPECT_EQ(transaction.GetField("both", "a"), "1");
  EXPECT_FALSE(transaction.SetField("new", "a", "1"));
  EXPECT_FALSE(transaction.SetField("new", "b", "2"));
  EXPECT_TRUE(transaction.SetField("large", "7", "changed"));
  EXPECT_THROW(transaction.GetField("large", "8"), NeedsThread);
  EXPECT_THROW(transaction.Get("small"), NeedsThread);
}

TEST_F(Prefetching, TakesAllFieldsOfSmallHashesOnly) {
  Transaction& transaction =
      With({{.key = "small", .all_fields = true}, {.key = "large", .all_fields = true}});
  EXPECT_EQ(transaction.GetField("small", "b"), "2");
  EXPECT_EQ(transaction.GetField("small", "aa"), std::nullopt);
  EXPECT_THROW(transaction.GetField("large", "7"), NeedsThread);
}

TEST_F(Prefetching, LeavesListingFieldsToTheReadThatMayWait) {
  const std::vector<ReadHint> hints = {{.key = "small", .all_fields = true}, {"string"}};
  Prefetched rows;
  EXPECT_EQ(rows.Fetch(*stored_, hints, true, Reach::kCached), (std::vector<bool>{true, false}));
  EXPECT_EQ(rows.Fetch(*stored_, hints, true, Reach::kAll), (std::vector<bool>{false, false}));
  Bytes values;
  const auto collect = [&](BytesView, BytesView value) { return !values.append(value).empty(); };
  const Bytes prefix = RowKey(RowKind::kField, "small");
  EXPECT_TRUE(rows.Scan(prefix + "b", PrefixEnd(prefix), collect));
  EXPECT_FALSE(rows.Scan(prefix, "", collect));
  EXPECT_EQ(values, "2");
}

}  // namespace
}  // namespace harbor
