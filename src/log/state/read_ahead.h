#pragma once

#include "log/state/prefetched.h"

namespace harbor {

// A snapshot, with the rows that were fetched ahead of need. For one thread at a time.
class ReadAhead final : public Snapshot {
 public:
  void Reset(std::shared_ptr<const Snapshot> base) {
    base_ = std::move(base);
    fetched_.reset();
  }
  // Each replaces the rows fetched before. Whoever gives older rows must hide those that changed.
  void Use(std::shared_ptr<const Prefetched> rows) { fetched_ = std::move(rows); }
  // Returns the size of the rows.
  size_t Fetch(std::span<const ReadHint> hints, bool may_have_hashes) {
    fetched_.reset();
    auto rows = std::make_shared<Prefetched>();
    rows->Fetch(*base_, hints, may_have_hashes, Prefetched::Reach::kAll);
    fetched_ = std::move(rows);
    return fetched_->bytes();
  }

  Applied applied() const override { return base_->applied(); }
  std::optional<Bytes> Get(BytesView row_key) const override {
    const auto found = fetched_ ? fetched_->Find(row_key) : std::nullopt;
    if (found) return std::optional<Bytes>(*found);
    if (base_->KnownAbsent(row_key)) return std::nullopt;
    if (on_loop) throw NeedsThread();
    return base_->Get(row_key);
  }
  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    if (on_loop) throw NeedsThread();
    if (!ScanFetched(from, to, visit)) base_->Scan(from, to, visit);
  }
  void Walk(BytesView from, BytesView to, const RowVisitor& visit,
            const GapVisitor& gap) const override {
    if (on_loop) throw NeedsThread();
    if (!ScanFetched(from, to, visit)) base_->Walk(from, to, visit, gap);
  }
  void WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                const GapVisitor& gap) const override {
    if (on_loop) throw NeedsThread();
    base_->WalkBack(from, to, visit, gap);
  }
  uint64_t EstimateRows(RowKind kind) const override {
    if (on_loop) throw NeedsThread();
    return base_->EstimateRows(kind);
  }

  bool on_loop = false;  // If so, the snapshot is asked only what it knows at once.

 private:
  bool ScanFetched(BytesView from, BytesView to, const RowVisitor& visit) const {
    const std::shared_ptr<const Prefetched> rows = fetched_;  // `visit` may fetch others.
    return rows && rows->Scan(from, to, visit);
  }

  std::shared_ptr<const Snapshot> base_;
  std::shared_ptr<const Prefetched> fetched_;
};

}  // namespace harbor
