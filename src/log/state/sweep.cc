#include "log/state/sweep.h"

#include <limits>

#include "log/state/rows.h"
#include "log/state/scan_page.h"

namespace harbor {
namespace {

// Clients' writes wait while a sweep runs, so each is small.
constexpr size_t kMostKeys = 256;
constexpr size_t kMostKeyBytes = 64 * kKiB;
// These are only read, beside the writes.
constexpr size_t kMostDeadlineRows = 100'000;
constexpr size_t kMostHashRows = 4096;
constexpr size_t kMostRowsToNextDeadline = 1000;

class KeyQuota {
 public:
  bool Admit(BytesView key) {
    if (keys_ == kMostKeys || bytes_ >= kMostKeyBytes) return false;
    ++keys_;
    bytes_ += key.size();
    return true;
  }

 private:
  size_t keys_ = 0;
  size_t bytes_ = 0;
};

WallMs FirstDueFrom(const Snapshot& rows, BytesView from) {
  const auto first = ScanPage(rows, from, PrefixEnd(from.substr(0, 1)), kMostRowsToNextDeadline,
                              [](BytesView, BytesView) { return false; });
  return first ? ParseRow(*first, {}).due_ms : std::numeric_limits<WallMs>::max();
}

}  // namespace

// Later entries file only later deadlines, so no row appears behind `next_row_`.
Sweep Sweep::OfDeadlines(const Snapshot& rows, BytesView from) {
  Sweep sweep;
  KeyQuota quota;
  const Bytes end = DeadlineRowKey(rows.applied().time_ms + 1, "");
  const auto next = ScanPage(rows, from, end, kMostDeadlineRows, [&](BytesView row, BytesView) {
    const Row deadline = ParseRow(row, {});
    if (!quota.Admit(deadline.key)) return false;
    if (sweep.keys_.empty()) sweep.lateness_ = 1ms * (rows.applied().time_ms - deadline.due_ms);
    sweep.keys_.emplace_back(deadline.key);
    return true;
  });
  sweep.more_ = next.has_value();
  sweep.next_row_ = next.value_or(end);
  if (!next) sweep.next_due_ms_ = FirstDueFrom(rows, end);
  return sweep;
}

Sweep Sweep::OfUnfiled(const Snapshot& rows) {
  const Bytes first = RowKey(RowKind::kHash, "");
  const Bytes end = PrefixEnd(first);
  const Bytes from = rows.Get(RowKey(RowKind::kFiledBelow, "")).value_or(first);
  Sweep sweep;
  if (from >= end) return sweep;

  KeyQuota quota;
  std::vector<Bytes> deadlines;
  const auto next = ScanPage(rows, from, end, kMostHashRows, [&](BytesView key, BytesView value) {
    const Row hash = ParseRow(key, value);
    if (hash.deadline.never()) return true;
    if (!quota.Admit(hash.key)) return false;
    deadlines.push_back(DeadlineRowKey(DueTime(hash.deadline), hash.key));
    return true;
  });
  const FetchedRows fetched = rows.GetMany(deadlines);
  for (const Bytes& deadline : deadlines) {
    const auto found = fetched.find(deadline);
    const bool filed = (found != fetched.end() ? found->second : rows.Get(deadline)).has_value();
    if (!filed) sweep.keys_.emplace_back(ParseRow(deadline, {}).key);
  }
  sweep.more_ = next.has_value();
  // A log with one page of hashes is looked through by each owner, which spares it an entry.
  if (next || from != first) sweep.filed_below_ = next.value_or(end);
  return sweep;
}

size_t Sweep::input_bytes() const {
  size_t bytes = 0;
  for (const Bytes& key : keys_) {
    bytes += sizeof(Bytes) + key.size();
  }
  return bytes;
}

void Sweep::Foresee(std::vector<ReadHint>& hints) const {
  for (const Bytes& key : keys_) {
    hints.push_back({.key = key, .only_replaced = true});
  }
}

}  // namespace harbor
