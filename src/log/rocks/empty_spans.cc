#include "log/rocks/empty_spans.h"

#include "log/rocks/tree.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

// Passing fewer deleted rows takes no longer than starting a scan afresh beyond them.
constexpr size_t kLeastDeletedRows = 64;
// So that the pieces of a span are joined again once the rows that cut it are gone.
constexpr size_t kRowsPerSkip = 16;
constexpr size_t kMostSpans = 1024;
// After so many, only the part before a new row is kept. Tiny pieces are not worth a skip.
constexpr uint8_t kMostCuts = 3;
// A joined span serves only the snapshots that both parts served, so recent ones stay apart.
constexpr uint64_t kWritesBeforeJoining = 64;

Bytes KeyAfter(BytesView key) { return Bytes(key) + '\0'; }

}  // namespace

class EmptySpans::SkippingSnapshot final : public Snapshot {
 public:
  SkippingSnapshot(std::shared_ptr<EmptySpans> spans, std::shared_ptr<const Snapshot> rows,
                   uint64_t writes)
      : spans_(std::move(spans)), rows_(std::move(rows)), writes_(writes) {}

  Applied applied() const override { return rows_->applied(); }
  std::optional<Bytes> Get(BytesView row_key) const override { return rows_->Get(row_key); }
  FetchedRows GetMany(std::vector<Bytes> row_keys) const override {
    return rows_->GetMany(std::move(row_keys));
  }
  FetchedRows GetCached(std::vector<Bytes> row_keys) const override {
    return rows_->GetCached(std::move(row_keys));
  }
  Task<FetchedRows> GetOnLoop(std::vector<Bytes> row_keys) const override {
    return rows_->GetOnLoop(std::move(row_keys));
  }
  bool KnownAbsent(BytesView row_key) const override { return rows_->KnownAbsent(row_key); }
  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    Walk(from, to, visit, nullptr);
  }

  void Walk(BytesView from, BytesView to, const RowVisitor& visit,
            const GapVisitor& gap) const override {
    const std::optional<BytesView> prefix = FieldsPrefix(from);
    if (prefix && !to.empty() && to <= PrefixEnd(*prefix)) {
      WalkCollection(from, to, visit, gap);
    } else {
      gap ? rows_->Walk(from, to, visit, gap) : rows_->Scan(from, to, visit);
    }
  }

  void WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                const GapVisitor& gap) const override {
    Stretches stretches(*this, ScanOrder::kDescending, to, visit, gap);
    for (Bytes at(to); from < at;) {
      const std::optional<Skip> skip = spans_->LastSkip(from, at, writes_);
      if (!stretches.Walk(skip ? skip->to : from, at)) return;
      if (!skip) break;
      stretches.NoteSkip();
      at = skip->from;
    }
    stretches.EndAt(from);
  }

  uint64_t EstimateRows(RowKind kind) const override { return rows_->EstimateRows(kind); }

 private:
  // Follows one scan, and notes the stretches in which it passes many deleted rows.
  class Stretches {
   public:
    Stretches(const SkippingSnapshot& owner, ScanOrder order, BytesView start,
              const RowVisitor& visit, const GapVisitor& gap)
        : owner_(owner),
          ascends_(order == ScanOrder::kAscending),
          start_(start),
          visit_(visit),
          gap_(gap) {}

    // False if it was asked to stop.
    bool Walk(BytesView from, BytesView to) {
      bool wanted = true;
      const RowVisitor on_row = [&](BytesView key, BytesView value) {
        EndBefore(key);
        start_.assign(key).append(ascends_, '\0');
        return wanted = visit_(key, value);
      };
      const GapVisitor on_gap = [&](BytesView key, size_t deleted) {
        passed_ += deleted;
        wanted = !gap_ || gap_(key, deleted);
        if (!wanted) EndBefore(key);
        return wanted;
      };
      const auto walk = ascends_ ? &Snapshot::Walk : &Snapshot::WalkBack;
      if (from < to) ((*owner_.rows_).*walk)(from, to, on_row, on_gap);
      return wanted;
    }

    void NoteSkip() { passed_ += kRowsPerSkip; }

    void EndAt(BytesView end) {
      if (passed_ < kLeastDeletedRows) return;
      owner_.spans_->NoteEmpty(ascends_ ? start_ : end, ascends_ ? end : start_, owner_.writes_);
    }

   private:
    void EndBefore(BytesView key) {
      if (passed_ > 0) ascends_ ? EndAt(key) : EndAt(KeyAfter(key));
      passed_ = 0;
    }

    const SkippingSnapshot& owner_;
    const bool ascends_;
    Bytes start_;  // Of the present stretch.
    size_t passed_ = 0;
    const RowVisitor& visit_;
    const GapVisitor& gap_;
  };

  void WalkCollection(BytesView from, BytesView to, const RowVisitor& visit,
                      const GapVisitor& gap) const {
    Stretches stretches(*this, ScanOrder::kAscending, from, visit, gap);
    for (Bytes at(from); at < to;) {
      const std::optional<Skip> skip = spans_->NextSkip(at, to, writes_);
      if (!stretches.Walk(at, skip ? skip->from : to)) return;
      if (!skip) break;
      stretches.NoteSkip();
      at = skip->to;
    }
    stretches.EndAt(to);
  }

  const std::shared_ptr<EmptySpans> spans_;
  const std::shared_ptr<const Snapshot> rows_;
  const uint64_t writes_;
};

std::shared_ptr<const Snapshot> EmptySpans::Skipping(std::shared_ptr<const Snapshot> rows,
                                                     uint64_t writes) {
  return std::make_shared<SkippingSnapshot>(shared_from_this(), std::move(rows), writes);
}

void EmptySpans::NoteEntries(std::span<const std::shared_ptr<const Run>> runs) {
  const std::lock_guard lock(mutex_);
  ++writes_;
  RowChange change;
  for (const auto& run : runs) {
    if (spans_.empty()) return;
    ForEachEffect(run->entries, [&](const Effect& effect) {
      if (effect.kind == EffectKind::kPutString) return;
      change.Assign(effect);
      if (change.op == RowChange::Op::kPut) CutAt(change.key);
    });
  }
}

void EmptySpans::NoteUnknownRows() {
  const std::lock_guard lock(mutex_);
  ++writes_;
  spans_.clear();
}

EmptySpans::Spans::iterator EmptySpans::FirstEndingAfter(BytesView key) {
  const auto next = spans_.upper_bound(key);
  return next != spans_.begin() && std::prev(next)->second.end > key ? std::prev(next) : next;
}

void EmptySpans::CutAt(BytesView key) {
  const auto found = FirstEndingAfter(key);
  if (found == spans_.end() || found->first > key) return;
  Span& span = found->second;
  if (Bytes after = KeyAfter(key); span.cuts < kMostCuts && after < span.end) {
    ++span.cuts;
    if (after.size() <= kLongKeyBytes) spans_.emplace(std::move(after), span);
  }
  span.end = key;
  if (found->first == key || key.size() > kLongKeyBytes) spans_.erase(found);
}

std::optional<EmptySpans::Skip> EmptySpans::NextSkip(BytesView from, BytesView to,
                                                     uint64_t writes) {
  const std::lock_guard lock(mutex_);
  std::optional<Skip> skip;
  for (auto next = FirstEndingAfter(from); next != spans_.end() && next->first < to; ++next) {
    auto& [first, span] = *next;
    if (skip && skip->to != first) break;
    if (!span.proven || span.since > writes) continue;
    span.used = true;
    if (!skip) skip.emplace().from = std::max<BytesView>(first, from);
    skip->to = span.end;
  }
  return skip;
}

std::optional<EmptySpans::Skip> EmptySpans::LastSkip(BytesView from, BytesView to,
                                                     uint64_t writes) {
  const std::lock_guard lock(mutex_);
  std::optional<Skip> skip;
  for (auto next = std::reverse_iterator(spans_.lower_bound(to));
       next != spans_.rend() && next->second.end > from; ++next) {
    auto& [first, span] = *next;
    if (skip && skip->from != span.end) break;
    if (!span.proven || span.since > writes) continue;
    span.used = true;
    if (!skip) skip.emplace().to = std::min<BytesView>(span.end, to);
    skip->from = first;
  }
  return skip;
}

void EmptySpans::NoteEmpty(BytesView from, BytesView to, uint64_t writes) {
  if (from >= to || std::max(from.size(), to.size()) > kLongKeyBytes) return;
  const std::lock_guard lock(mutex_);
  MakeRoom();
  const auto watch = [&](BytesView first, BytesView end) {
    if (first < end) spans_.emplace(first, Span{Bytes(end), writes_, writes == writes_});
  };
  Bytes at(from);
  for (auto next = FirstEndingAfter(from); next != spans_.end() && next->first < to;) {
    auto& [first, span] = *next;
    if (!span.proven && span.since <= writes) {
      // What lies outside the stretch is watched no longer.
      Bytes start(std::max<BytesView>(first, from));
      Span proven{Bytes(std::min<BytesView>(span.end, to)), writes, true};
      spans_.erase(next);
      next = spans_.emplace(std::move(start), std::move(proven)).first;
      continue;
    }
    watch(at, first);
    at = span.end;
    ++next;
  }
  watch(at, to);
  Join(from, to);
}

void EmptySpans::Join(BytesView from, BytesView to) {
  const auto is_settled = [this](const Span& span) {
    return span.proven && span.since + kWritesBeforeJoining <= writes_;
  };
  for (auto left = FirstEndingAfter(from); left != spans_.end() && left->first < to;) {
    const auto right = std::next(left);
    Span& span = left->second;
    if (right == spans_.end() || span.end != right->first || !is_settled(span) ||
        !is_settled(right->second)) {
      left = right;
      continue;
    }
    span = {std::move(right->second.end), std::max(span.since, right->second.since), true};
    spans_.erase(right);
  }
}

void EmptySpans::MakeRoom() {
  while (spans_.size() >= kMostSpans) {
    std::erase_if(spans_, [](const auto& span) { return !span.second.used; });
    for (auto& [first, span] : spans_) {
      span.used = false;
    }
  }
}

}  // namespace harbor
