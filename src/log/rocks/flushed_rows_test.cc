#include "log/rocks/flushed_rows.h"

#include "core/runtime/promise.h"
#include "log/rocks/rocks_engine.h"
#include "log/state/scan_page.h"
#include "testkit/fakes/engine_fixture.h"

namespace harbor {
namespace {

using enum EffectKind;

class FlushedRowsTest : public EngineFixture {
 protected:
  void Apply(const std::vector<Effect>& effects) { loop_.Run(engine_->Apply({Append(effects)})); }
  void Flush() { loop_.Run(engine_->Flush()); }
  std::optional<Bytes> Get(BytesView row_key) {
    return OffLoop([&, rows = engine_->TakeSnapshot()] { return rows->Get(row_key); });
  }

  RocksEngineFactory factory_{RocksOptions{}};
  std::unique_ptr<Engine> engine_ = loop_.Run(factory_.Open(store_));
};

TEST_F(FlushedRowsTest, PatchesMatchPlainStringsThroughFlushesAndReplay) {
  std::map<Bytes, Bytes> strings;
  auto held = engine_->TakeSnapshot();
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    const Bytes key = std::to_string(random_() % 3);
    const Bytes value(random_() % 30, 'a' + random_() % 26);
    const size_t offset = random_() % 500;
    const uint32_t choice = random_() % 200;
    if (choice == 0) {
      Apply({{.kind = kDeleteString, .key = key}});
      strings.erase(key);
    } else if (choice == 1 || !strings.contains(key)) {
      Apply({{.kind = kPutString, .key = key, .value = value}});
      strings[key] = value;
    } else {
      Bytes& text = strings[key];
      text.resize(std::max(text.size(), offset + value.size()));
      text.replace(offset, value.size(), value);
      Apply(
          {{.kind = kPutRange, .key = key, .value = value, .offset = offset, .size = text.size()}});
    }
    ASSERT_EQ(Get("s" + key),
              strings.contains(key) ? std::optional('\0' + strings[key]) : std::nullopt);
    if (random_() % 200 == 0) Flush();
    if (random_() % 100 == 0) ExpectExact(std::exchange(held, engine_->TakeSnapshot()));
    if (random_() % 500 > 0) continue;
    engine_.reset();
    engine_ = loop_.Run(factory_.Open(store_));
    loop_.Run(engine_->Apply({log_.begin() + engine_->applied().position, log_.end()}));
    held = engine_->TakeSnapshot();
  }
}

// Release 0.2.0 logged such patches.
TEST_F(FlushedRowsTest, FewRowsThatAPatchPadsAreMadeWholeAtOnce) {
  std::vector<Bytes> row_keys;
  for (const char* key : {"a", "b", "c", "d", "e", "f"}) {
    Apply(
        {{.kind = kPutString, .key = key, .value = "v"},
         {.kind = kPutRange, .key = key, .value = "w", .offset = 0, .size = 1},
         {.kind = kPutRange, .key = key, .value = "x", .offset = 3 * kMiB - 1, .size = 3 * kMiB}});
    row_keys.push_back(RowKey(RowKind::kString, key));
  }
  EXPECT_LE(OffLoop([&, rows = engine_->TakeSnapshot()] { return rows->GetMany(row_keys); }).size(),
            2);
  Flush();
  for (const Bytes& key : row_keys) {
    EXPECT_TRUE(Get(key) == Bytes("\0w", 2) + Bytes(3 * kMiB - 2, '\0') + "x");
  }
}

TEST_F(FlushedRowsTest, CompactionSparesAStringThatAPatchRenewed) {
  Apply({{.kind = kPutString, .key = "k", .value = "v", .deadline = 3}});
  Flush();
  Apply({{.kind = kPutExpiry, .key = "k", .deadline = 99, .size = 1}});
  for (int round = 0; round < 2; ++round) {
    Apply({});
    Apply({});
    loop_.Run(engine_->Reclaim());
    EXPECT_EQ(Get("sk"), "\x63v");
    Flush();
  }
}

TEST_F(FlushedRowsTest, AFlushOutlastsFailingReadsOfAPatchedRow) {
  Bytes value(100 * kKiB, '\0');
  std::ranges::generate(value, std::ref(random_));
  Apply({{.kind = kPutString, .key = "k", .value = value}});
  Flush();
  Apply({{.kind = kPutRange, .key = "k", .value = "w", .offset = 0, .size = value.size()}});
  store_.reads_fail = true;
  const uint64_t reads = store_.reads;
  Scope scope;
  const Future<> flushed = Start(scope, engine_->Flush());
  RunUntil([&] { return store_.reads >= reads + 5 || flushed.ready(); });
  store_.reads_fail = false;
  ASSERT_TRUE(loop_.Run(Try(flushed.Get())).ok());
  EXPECT_TRUE(Get("sk") == Bytes("\0w", 2) + value.substr(1));
}

TEST_F(FlushedRowsTest, OnlyALargeHashTakesARangeDelete) {
  for (int i = 0; i < 1000; ++i) {
    Apply({{.kind = kPutField, .key = "large", .field = std::to_string(i)}});
  }
  Apply({{.kind = kPutField, .key = "small", .field = "a"},
         {.kind = kPutField, .key = "small", .field = "b"}});
  const auto buffer = std::make_shared<WriteBuffer>(0);
  buffer->Apply(Append({{.kind = kDeleteFields, .key = "large"},
                        {.kind = kDeleteFields, .key = "small"},
                        {.kind = kPutField, .key = "small", .field = "b", .value = "new"}})
                    ->entries);
  std::vector<std::pair<Bytes, RowLayer::Value>> rows;
  const auto note = [&](BytesView key, RowLayer::Value value, bool) {
    rows.emplace_back(key, value);
  };
  EXPECT_EQ(VisitFlushedRows(*buffer->TakeView(), engine_->TakeSnapshot(), note),
            std::vector<Bytes>{"f\5large"});
  EXPECT_EQ(rows,
            (decltype(rows){
                {"f\5large", std::nullopt}, {"f\5smalla", std::nullopt}, {"f\5smallb", "new"}}));
}

TEST_F(FlushedRowsTest, DeletedHashesBecomeFewMoreBytesThanTheBufferCountedForThem) {
  const auto buffer = std::make_shared<WriteBuffer>(0);
  for (int hash = 0; hash < 100; ++hash) {
    for (int i = 0; i < 200; ++i) {
      Apply({{.kind = kPutField,
              .key = std::to_string(hash),
              .field = Bytes(240, 'f') + std::to_string(i)}});
    }
  }
  for (int hash = 0; hash < 100; ++hash) {
    buffer->Apply(Append({{.kind = kDeleteFields, .key = std::to_string(hash)}})->entries);
  }
  size_t rows = 0;
  const auto count = [&](BytesView, RowLayer::Value, bool) { ++rows; };
  const auto ranges = OffLoop([&, tables = engine_->TakeSnapshot()] {
    return VisitFlushedRows(*buffer->TakeView(), tables, count);
  });
  EXPECT_LT(rows * 240, 2 * kMiB);
  EXPECT_EQ(rows / 200 + ranges.size(), 100);
}

TEST_F(FlushedRowsTest, APageCountsTheDeletedRowsOfTables) {
  std::vector<Bytes> kept;
  std::shared_ptr<const Snapshot> before;  // Keeps compaction from dropping the deletes.
  for (const EffectKind kind : {kPutString, kDeleteString}) {
    for (int i = 10000; i < 20000; ++i) {
      const Bytes key = std::to_string(i);
      const bool stays = i % 3500 == 0;
      if (kind == kPutString || !stays) Apply({{.kind = kind, .key = key}});
      if (kind == kPutString && stays) kept.push_back("s" + key);
    }
    if (kind == kPutString) before = engine_->TakeSnapshot();
    Flush();
  }
  std::vector<Bytes> found;
  int pages = 0;
  OffLoop([&, rows = engine_->TakeSnapshot()] {
    for (std::optional<Bytes> from = "s"; from; ++pages) {
      from = ScanPage(*rows, *from, "", 2000, [&](BytesView key, BytesView) {
        found.emplace_back(key);
        return true;
      });
    }
  });
  EXPECT_EQ(found, kept);
  EXPECT_GE(pages, 5);
}

}  // namespace
}  // namespace harbor
