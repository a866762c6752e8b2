#include "log/state/own_slots.h"

#include "log/state/kept_effects.h"
#include "log/state/rows.h"
#include "log/state/scan_page.h"
#include "log/state/slot_note.h"

namespace harbor {
namespace {

constexpr size_t kSampledRows = 4096;

bool IsOwn(const Effect& effect, const SlotSet& own) {
  if (effect.kind == EffectKind::kPutFiledBelow) return true;
  const std::optional<uint16_t> noted = NotedSlot(effect);
  if (noted) return *noted < kSlots && own[*noted];
  return own[SlotOf(effect.key)];
}

class OwnSnapshot final : public Snapshot {
 public:
  OwnSnapshot(std::shared_ptr<const Snapshot> rows, std::shared_ptr<const SlotSet> own)
      : rows_(std::move(rows)), own_(std::move(own)) {}

  Applied applied() const override { return rows_->applied(); }

  std::optional<Bytes> Get(BytesView row_key) const override {
    if (IsForeign(row_key, *own_)) Fail(Fault::kNotOwner, "the key's slot is another log's");
    return rows_->Get(row_key);
  }

  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    rows_->Scan(from, to, Skipping(visit, nullptr));
  }
  void Walk(BytesView from, BytesView to, const RowVisitor& visit,
            const GapVisitor& gap) const override {
    rows_->Walk(from, to, Skipping(visit, gap), gap);
  }
  void WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                const GapVisitor& gap) const override {
    rows_->WalkBack(from, to, Skipping(visit, gap), gap);
  }

  // The share of slots would not do, since compaction drops foreign rows as it goes.
  uint64_t EstimateRows(RowKind kind) const override {
    const Bytes first = RowKey(kind, "");
    uint64_t seen = 0;
    uint64_t own = 0;
    const auto count = [&](BytesView key, BytesView /*value*/) {
      ++seen;
      own += IsForeign(key, *own_) ? 0 : 1;
      return true;
    };
    if (!ScanPage(*rows_, first, PrefixEnd(first), kSampledRows, count)) return own;
    const uint64_t all = rows_->EstimateRows(kind);
    return seen == 0 ? all : all * own / seen;
  }

  FetchedRows GetMany(std::vector<Bytes> row_keys) const override {
    return rows_->GetMany(OnlyOwn(std::move(row_keys)));
  }
  FetchedRows GetCached(std::vector<Bytes> row_keys) const override {
    return rows_->GetCached(OnlyOwn(std::move(row_keys)));
  }
  Task<FetchedRows> GetOnLoop(std::vector<Bytes> row_keys) const override {
    return rows_->GetOnLoop(OnlyOwn(std::move(row_keys)));
  }
  bool KnownAbsent(BytesView row_key) const override {
    return !IsForeign(row_key, *own_) && rows_->KnownAbsent(row_key);
  }

 private:
  // `gap` hears of each foreign row, so that a page ends in time though it finds nothing.
  RowVisitor Skipping(const RowVisitor& visit, GapVisitor gap) const {
    return [this, &visit, gap = std::move(gap)](BytesView key, BytesView value) {
      if (!IsForeign(key, *own_)) return visit(key, value);
      return !gap || gap(key, 1);
    };
  }

  std::vector<Bytes> OnlyOwn(std::vector<Bytes> row_keys) const {
    std::erase_if(row_keys, [this](const Bytes& key) { return IsForeign(key, *own_); });
    return row_keys;
  }

  const std::shared_ptr<const Snapshot> rows_;
  const std::shared_ptr<const SlotSet> own_;
};

}  // namespace

bool IsForeign(BytesView row_key, const SlotSet& own) {
  switch (row_key.empty() ? RowKind{} : static_cast<RowKind>(row_key[0])) {
    case RowKind::kFiledBelow:
      return false;
    case RowKind::kHash:
    case RowKind::kLife:
    case RowKind::kString:
      return !own[SlotOf(row_key.substr(1))];
    default:
      // The other kinds parse without a value.
      return !own[SlotOf(ParseRow(row_key, {}).key)];
  }
}

Run OwnEntries(const Run& run, const SlotSet& own) {
  Run kept{run.first, run.last, run.first_time_ms, run.last_time_ms, {}, run.patched_bytes};
  AppendKeptEffects(kept.entries, run.entries,
                    [&own](const Effect& effect) { return IsOwn(effect, own); });
  return kept;
}

std::shared_ptr<const Snapshot> OwnRows(std::shared_ptr<const Snapshot> rows,
                                        std::shared_ptr<const SlotSet> own) {
  return std::make_shared<OwnSnapshot>(std::move(rows), std::move(own));
}

}  // namespace harbor
