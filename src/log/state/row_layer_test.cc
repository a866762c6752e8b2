#include "log/state/row_layer.h"

#include <gtest/gtest.h>

#include "log/state/row_map.h"

namespace harbor {
namespace {

class CountedScans final : public Snapshot {
 public:
  explicit CountedScans(std::shared_ptr<const Snapshot> rows) : rows_(std::move(rows)) {}

  Applied applied() const override { return rows_->applied(); }
  std::optional<Bytes> Get(BytesView key) const override { return rows_->Get(key); }
  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    ++scans;
    rows_->Scan(from, to, visit);
  }

  mutable int scans = 0;

 private:
  std::shared_ptr<const Snapshot> rows_;
};

// Each new scan seeks in every layer beneath, and passes their deleted rows again.
TEST(RowLayer, ScansAfreshOnlyAfterALargeDeletedHash) {
  const auto stored = std::make_shared<RowMap>();
  RowMap changes;
  for (int hash = 0; hash < 100; ++hash) {
    const Bytes key = std::to_string(hash);
    for (int field = 0; field < (hash == 50 ? 10'000 : 3); ++field) {
      stored->Apply({.kind = EffectKind::kPutField, .key = key, .field = std::to_string(field)});
    }
    changes.Apply({.kind = EffectKind::kDeleteFields, .key = key});
    changes.Apply({.kind = EffectKind::kPutField, .key = key, .field = "1", .value = "new"});
  }
  const CountedScans base(Layered(EmptySnapshot(), stored, {}));
  std::vector<Bytes> values;
  changes.ScanOver(base, "", "", [&](BytesView, BytesView value) {
    values.emplace_back(value);
    return true;
  });
  EXPECT_EQ(values, std::vector<Bytes>(100, "new"));
  EXPECT_EQ(base.scans, 2);
}

}  // namespace
}  // namespace harbor
