#include "log/owner/unsure_keys.h"

#include "log/state/rows.h"

namespace harbor {
namespace {

[[noreturn]] void FailUnsure() {
  Fail(Fault::kUnavailable, "the last change is on too few disks to be shown; start more nodes");
}

}  // namespace

// A hash's fields are read only after its header.
class UnsureKeys::Guarded final : public Snapshot {
 public:
  Guarded(std::shared_ptr<const Snapshot> snapshot, std::shared_ptr<const RowKeys> rows)
      : snapshot_(std::move(snapshot)), rows_(std::move(rows)) {}

  Applied applied() const override { return snapshot_->applied(); }

  std::optional<Bytes> Get(BytesView row_key) const override {
    if (rows_->contains(row_key)) FailUnsure();
    return snapshot_->Get(row_key);
  }

  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    const auto unsure = rows_->lower_bound(from);
    const bool meets = unsure != rows_->end() && (to.empty() || *unsure < to);
    bool stopped = false;
    snapshot_->Scan(from, meets ? BytesView(*unsure) : to, [&](BytesView key, BytesView value) {
      stopped = !visit(key, value);
      return !stopped;
    });
    if (meets && !stopped) FailUnsure();
  }

 private:
  std::shared_ptr<const Snapshot> snapshot_;
  std::shared_ptr<const RowKeys> rows_;
};

void UnsureKeys::Add(const Run& run) {
  RowKeys rows = rows_ ? *rows_ : RowKeys{};
  ForEachEffect(run.entries, [&rows](const Effect& effect) {
    if (IsBookkeeping(effect.kind)) return;
    rows.insert(RowKey(RowKind::kString, effect.key));
    rows.insert(RowKey(RowKind::kHash, effect.key));
  });
  if (rows.empty()) return;
  rows_ = std::make_shared<const RowKeys>(std::move(rows));
  last_ = std::max(last_, run.last);
}

void UnsureKeys::Add(const std::vector<Chunk>& chunks) {
  for (const Chunk& chunk : chunks) {
    Add(*RunOf(chunk));
  }
}

void UnsureKeys::NoteStored(Position position) {
  if (position >= last_) rows_.reset();
}

void UnsureKeys::RequireNone() const {
  if (rows_) FailUnsure();
}

std::shared_ptr<const Snapshot> UnsureKeys::Guard(std::shared_ptr<const Snapshot> snapshot) const {
  if (!rows_) return snapshot;
  return std::make_shared<const Guarded>(std::move(snapshot), rows_);
}

}  // namespace harbor
