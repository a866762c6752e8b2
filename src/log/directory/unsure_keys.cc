#include "log/directory/unsure_keys.h"

#include "core/runtime/loop.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

[[noreturn]] void FailUnsure() {
  Fail(Fault::kUnavailable, "the last change is on too few disks to be shown; start more nodes");
}

}  // namespace

// A collection's members are read only after its header.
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

  void WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                const GapVisitor& gap) const override {
    snapshot_->WalkBack(from, to, visit, gap);
  }
  uint64_t EstimateRows(RowKind kind) const override { return snapshot_->EstimateRows(kind); }

 private:
  std::shared_ptr<const Snapshot> snapshot_;
  std::shared_ptr<const RowKeys> rows_;
};

void UnsureKeys::Add(const Run& run) {
  Note(run, own_rows_);
  Publish();
}

void UnsureKeys::NoteFollowing(Applied end, std::span<const Unpacked> entries) {
  for (const auto& [chunk, run] : entries) {
    if (run->last <= end.position) continue;
    if (end.position < first_) sure_time_ms_ = end.time_ms;
    if (run->last >= first_) {
      if (run->first < first_) sure_time_ms_ = Slice(run, run->first, first_ - 1)->last_time_ms;
      AddKeys(*Slice(run, std::max(first_, run->first), run->last), following_rows_);
    }
    end = {run->last, run->last_time_ms};
  }
  if (rows_) Publish();
}

void UnsureKeys::NoteAnswer(LogId stream, Epoch lander,
                            const std::optional<std::vector<Chunk>>& unsure) {
  OfStream& known = streams_[stream];
  if (!unsure) {
    known.sure_at = std::max(known.sure_at, lander);
    if (lander < known.unsure_at || !known.rows) return;
    known.rows.reset();
  } else {
    if (lander <= known.sure_at || unsure->empty()) return;
    known.unsure_at = std::max(known.unsure_at, lander);
    for (const Chunk& chunk : *unsure) {
      Note(*RunOf(chunk), known.rows);
    }
  }
  Publish();
}

void UnsureKeys::NoteStored(Position position) {
  if (!rows_ || position < last_) return;
  own_rows_.reset();
  for (auto& [id, stream] : streams_) {
    stream.rows.reset();
  }
  Publish();
}

void UnsureKeys::Note(const Run& run, std::optional<RowKeys>& rows) {
  first_ = std::min(first_, run.first);
  last_ = std::max(last_, run.last);
  AddKeys(run, rows ? *rows : rows.emplace());
}

void UnsureKeys::AddKeys(const Run& run, RowKeys& rows) {
  ForEachEffect(run.entries, [&](const Effect& effect) {
    if (IsBookkeeping(effect.kind)) return;
    rows.insert(RowKey(RowKind::kString, effect.key));
    rows.insert(RowKey(RowKind::kHash, effect.key));
  });
}

void UnsureKeys::Publish() {
  std::optional<RowKeys> all = own_rows_;
  for (const auto& [id, stream] : streams_) {
    if (!stream.rows) continue;
    if (!all) all.emplace();
    all->insert(stream.rows->begin(), stream.rows->end());
  }
  if (!rows_) since_ = Now();
  if (all) {
    all->insert(following_rows_.begin(), following_rows_.end());
  } else {
    first_ = UINT64_MAX;
    following_rows_.clear();
  }
  rows_ = all ? std::make_shared<const RowKeys>(std::move(*all)) : nullptr;
}

void UnsureKeys::RequireNone() const {
  if (rows_) FailUnsure();
}

void UnsureKeys::RequireTimeReached(WallMs expiry_ms, Position at) const {
  if (at >= first_ && expiry_ms > sure_time_ms_) FailUnsure();
}

std::shared_ptr<const Snapshot> UnsureKeys::Guard(std::shared_ptr<const Snapshot> snapshot) const {
  if (!rows_) return snapshot;
  return std::make_shared<const Guarded>(std::move(snapshot), rows_);
}

}  // namespace harbor
