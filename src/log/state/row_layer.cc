#include "log/state/row_layer.h"

#include "log/state/large_rows.h"
#include "log/state/patch.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

// For one call of GetMany. What is left out can be read at once anyway.
constexpr size_t kMostCopiedBytes = 256 * kKiB;
constexpr size_t kMostGrownBytes = 4 * kMiB;
constexpr size_t kMostHiddenRows = 256;

void PatchRow(const RowLayer& layer, BytesView row_key, std::optional<Bytes>& value) {
  if (!value) return;
  if (const Bytes patch = layer.PatchOf(row_key); !patch.empty()) ApplyPatch(patch, *value);
}

class LayeredSnapshot final : public Snapshot {
 public:
  LayeredSnapshot(std::shared_ptr<const Snapshot> base, std::shared_ptr<const RowLayer> layer,
                  Applied applied)
      : base_(std::move(base)), layer_(std::move(layer)), applied_(applied) {}

  Applied applied() const override { return applied_; }
  std::optional<Bytes> Get(BytesView row_key) const override {
    return layer_->GetOver(*base_, row_key);
  }
  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    layer_->ScanOver(*base_, from, to, visit);
  }
  void Walk(BytesView from, BytesView to, const RowVisitor& visit,
            const GapVisitor& gap) const override {
    layer_->ScanOver(*base_, from, to, visit, gap);
  }
  void WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                const GapVisitor& gap) const override {
    layer_->ScanBackOver(*base_, from, to, visit, gap);
  }
  uint64_t EstimateRows(RowKind kind) const override {
    const Bytes first = RowKey(kind, "");
    const Bytes end = PrefixEnd(first);
    auto rows = static_cast<int64_t>(base_->EstimateRows(kind));
    for (const auto row = layer_->Seek(first, end); row->valid() && row->key() < end; row->Next()) {
      rows += row->value().has_value() - !base_->KnownAbsent(row->key());
    }
    return std::max<int64_t>(rows, 0);
  }
  FetchedRows GetMany(std::vector<Bytes> row_keys) const override {
    return GetEach(std::move(row_keys), &Snapshot::GetMany);
  }
  FetchedRows GetCached(std::vector<Bytes> row_keys) const override {
    return GetEach(std::move(row_keys), &Snapshot::GetCached);
  }
  Task<FetchedRows> GetOnLoop(std::vector<Bytes> row_keys) const override {
    FetchedRows here = TakeOwn(row_keys);
    FetchedRows rows;
    if (!row_keys.empty()) rows = co_await base_->GetOnLoop(std::move(row_keys));
    co_return Joined(std::move(rows), std::move(here));
  }
  bool KnownAbsent(BytesView row_key) const override {
    if (const auto found = layer_->Find(row_key)) return !*found;
    return layer_->DeletedPrefixOf(row_key) || base_->KnownAbsent(row_key);
  }

 private:
  FetchedRows GetEach(std::vector<Bytes> row_keys,
                      FetchedRows (Snapshot::*get)(std::vector<Bytes>) const) const {
    FetchedRows here = TakeOwn(row_keys);
    return Joined(row_keys.empty() ? FetchedRows() : ((*base_).*get)(std::move(row_keys)),
                  std::move(here));
  }

  // Leaves the keys that the layer does not hide.
  FetchedRows TakeOwn(std::vector<Bytes>& row_keys) const {
    FetchedRows here;
    size_t bytes = 0;
    std::erase_if(row_keys, [&](const Bytes& key) {
      const std::optional<RowLayer::Value> found = layer_->Find(key);
      if (!found && !layer_->DeletedPrefixOf(key)) return false;
      const RowLayer::Value value = found.value_or(std::nullopt);
      const size_t size = value ? value->size() : 0;
      if (bytes + size <= kMostCopiedBytes && here.try_emplace(key, value).second) bytes += size;
      return true;
    });
    return here;
  }

  FetchedRows Joined(FetchedRows rows, FetchedRows here) const {
    if (rows.size() < here.size()) rows.swap(here);
    rows.merge(here);
    PatchRows(rows);
    return rows;
  }

  // Leaves out the rows that would grow too much.
  void PatchRows(FetchedRows& rows) const {
    size_t grown_bytes = 0;
    for (auto row = rows.begin(); row != rows.end();) {
      auto& [key, value] = *row;
      const Bytes patch = value ? layer_->PatchOf(key) : Bytes();
      if (!patch.empty()) {
        grown_bytes += std::max(PatchedSize(patch), value->size()) - value->size();
        if (grown_bytes > kMostGrownBytes) {
          row = rows.erase(row);
          continue;
        }
        ApplyPatch(patch, *value);
      }
      ++row;
    }
  }

  std::shared_ptr<const Snapshot> base_;
  std::shared_ptr<const RowLayer> layer_;
  Applied applied_;
};

class NoRows final : public Snapshot {
 public:
  Applied applied() const override { return {}; }
  std::optional<Bytes> Get(BytesView) const override { return std::nullopt; }
  void Scan(BytesView, BytesView, const RowVisitor&) const override {}
  FetchedRows GetMany(std::vector<Bytes> row_keys) const override {
    FetchedRows rows;
    for (Bytes& key : row_keys) {
      rows.try_emplace(std::move(key));
    }
    return rows;
  }
  FetchedRows GetCached(std::vector<Bytes> row_keys) const override {
    return GetMany(std::move(row_keys));
  }
  Task<FetchedRows> GetOnLoop(std::vector<Bytes> row_keys) const override {
    co_return GetMany(std::move(row_keys));
  }
  bool KnownAbsent(BytesView) const override { return true; }
};

bool VisitRow(const RowLayer::Cursor& cursor, const RowVisitor& visit, const GapVisitor& gap) {
  const RowLayer::Value value = cursor.value();
  return value ? visit(cursor.key(), *value) : !gap || gap(cursor.key(), 1);
}

// Visits the cursor's rows below `end`, or all if it is empty. False if asked to stop.
bool VisitBelow(RowLayer::Cursor& cursor, BytesView end, const RowVisitor& visit,
                const GapVisitor& gap) {
  for (; cursor.valid() && (end.empty() || cursor.key() < end); cursor.Next()) {
    if (!VisitRow(cursor, visit, gap)) return false;
  }
  return true;
}

}  // namespace

std::optional<Bytes> RowLayer::GetOver(const Snapshot& base, BytesView row_key) const {
  std::optional<Bytes> value;
  if (const auto found = Find(row_key)) {
    const size_t bytes = *found ? (*found)->size() : 0;
    LargeRowTurn::Foresee(bytes);
    LargeRowTurn::Await(bytes);
    value = *found;
  } else if (!DeletedPrefixOf(row_key)) {
    value = base.Get(row_key);
  }
  PatchRow(*this, row_key, value);
  return value;
}

void RowLayer::ScanOver(const Snapshot& base, BytesView from, BytesView to, const RowVisitor& visit,
                        const GapVisitor& gap) const {
  const RowVisitor visit_patched = [&](BytesView key, BytesView value) {
    LargeRowTurn::Foresee(value.size());
    const Bytes patch = PatchOf(key);
    if (patch.empty()) return visit(key, value);
    Bytes patched(value);
    ApplyPatch(patch, patched);
    return visit(key, patched);
  };
  const std::unique_ptr<Cursor> cursor = Seek(from, to);
  bool wanted = true;
  // The scan of `base` starts afresh after a deleted prefix that hides many rows. Not after each,
  // since every layer beneath would pass its own deleted rows again.
  size_t hidden = 0;
  Bytes hiding;
  std::optional<Bytes> restart(from);
  const RowVisitor on_row = [&](BytesView key, BytesView value) {
    wanted = VisitBelow(*cursor, key, visit_patched, gap);
    if (!wanted) return false;
    if (const auto prefix = DeletedPrefixOf(key)) {
      if (*prefix != hiding) std::tie(hiding, hidden) = std::pair(*prefix, 0);
      if (++hidden <= kMostHiddenRows) return wanted = !gap || gap(key, 1);
      restart = PrefixEnd(*prefix);
      return false;
    }
    if (!cursor->valid() || cursor->key() != key) wanted = visit_patched(key, value);
    return wanted;
  };
  const GapVisitor on_gap = [&](BytesView key, size_t deleted) {
    wanted = VisitBelow(*cursor, key, visit_patched, gap) && (!gap || gap(key, deleted));
    return wanted;
  };
  while (restart && (to.empty() || *restart < to)) {
    const Bytes start = *std::exchange(restart, std::nullopt);
    // A row of this layer may end the scan, before the base has passed all its deleted ones.
    gap || cursor->valid() ? base.Walk(start, to, on_row, on_gap) : base.Scan(start, to, on_row);
  }
  if (wanted) VisitBelow(*cursor, to, visit_patched, gap);
}

// Members are never patched, and one deleted prefix hides all of the range or none.
void RowLayer::ScanBackOver(const Snapshot& base, BytesView from, BytesView to,
                            const RowVisitor& visit, const GapVisitor& gap) const {
  const std::unique_ptr<Cursor> cursor = SeekBack(from, to);
  bool wanted = true;
  const auto visit_above = [&](BytesView key) {
    for (; wanted && cursor->valid() && cursor->key() > key; cursor->Next()) {
      wanted = VisitRow(*cursor, visit, gap);
    }
    return wanted;
  };
  const auto is_own = [&](BytesView key) { return cursor->valid() && cursor->key() == key; };
  const RowVisitor on_row = [&](BytesView key, BytesView value) {
    return wanted = visit_above(key) && (is_own(key) || visit(key, value));
  };
  const GapVisitor on_gap = [&](BytesView key, size_t deleted) {
    return wanted = visit_above(key) && (!gap || gap(key, deleted));
  };
  if (!DeletedPrefixOf(from)) base.WalkBack(from, to, on_row, on_gap);
  if (visit_above(from) && is_own(from)) VisitRow(*cursor, visit, gap);
}

std::shared_ptr<const Snapshot> Layered(std::shared_ptr<const Snapshot> base,
                                        std::shared_ptr<const RowLayer> layer, Applied applied) {
  return std::make_shared<LayeredSnapshot>(std::move(base), std::move(layer), applied);
}

std::shared_ptr<const Snapshot> EmptySnapshot() { return std::make_shared<NoRows>(); }

}  // namespace harbor
