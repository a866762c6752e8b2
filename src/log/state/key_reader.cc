#include "log/state/key_reader.h"

#include "log/state/scan_page.h"
#include "log/state/unfinished.h"

namespace harbor {
namespace {

// Of a page, deleted ones included.
constexpr size_t kMostRows = 10'000;
// Looking a string up only copies it, which is so many times quicker than scanning as many bytes.
constexpr size_t kCopySpeedup = 16;
constexpr uint64_t kReadsPerCheck = 64;
constexpr size_t kBytesPerCheck = 64 * kKiB;
constexpr uint64_t kDeletedPerRow = 16;
// A user cannot avoid them, so those of a few scans must never make a write fail.
constexpr uint64_t kMostRowsForDeleted = 1 << 16;

RowKind RowKindOf(KeyType type) {
  HARBOR_CHECK(type != KeyType::kNone);
  return type == KeyType::kString ? RowKind::kString : RowKind::kHash;
}

}  // namespace

LogTime::Fate KeyReader::FateOf(Deadline deadline) {
  const LogTime::Fate fate = time_.Judge(deadline);
  if (fate == LogTime::Fate::kExpired) {
    const WallMs end_ms = time_.SureEnd(deadline);
    if (stop_after_ms_ && end_ms > *stop_after_ms_) throw NeedsThread();
    latest_expiry_seen_ = std::max(latest_expiry_seen_, end_ms);
  }
  return fate;
}

bool KeyReader::Hides(Deadline deadline) {
  const LogTime::Fate fate = FateOf(deadline);
  if (fate == LogTime::Fate::kInDoubt) LogTime::FailInDoubt();
  if (fate == LogTime::Fate::kLive) RequireFinished(deadline);
  return fate == LogTime::Fate::kExpired;
}

void KeyReader::BeginRequest() {
  read_sizes_ = {};
  parts_.reset();
}

void KeyReader::FetchPartFor(BytesView key, std::optional<BytesView> name) {
  if (!parts_) return;
  if (base().on_loop) throw NeedsThread();
  const std::span<const ReadHint> part = parts_->PartFor(key, name);
  if (!part.empty()) parts_->NoteFetched(base().Fetch(part, MayHaveHashes()));
}

void KeyReader::NoteValue(size_t bytes) {
  read_sizes_ = {std::max(read_sizes_.longest, bytes), read_sizes_.total + bytes};
}

Transaction::Key KeyReader::StoredString(BytesView key) {
  FetchPartFor(key);
  const Bytes row_key = RowKey(RowKind::kString, key);
  std::optional<Bytes> stored = rows().Get(row_key);
  if (!stored) return {};
  Count(0, stored->size() / kCopySpeedup);
  const Row row = ParseRow(row_key, *stored);
  NoteValue(row.value.size());
  stored->erase(0, stored->size() - row.value.size());
  return {.type = Type::kString, .deadline = row.deadline, .value = std::move(*stored)};
}

Transaction::Key KeyReader::StoredHash(BytesView key) {
  if (!MayHaveHashes()) return {};
  if (last_hash_ && last_hash_key_ == key) return *last_hash_;
  FetchPartFor(key);
  const Bytes row_key = RowKey(RowKind::kHash, key);
  Key hash;
  if (const std::optional<Bytes> stored = rows().Get(row_key)) {
    const Row row = ParseRow(row_key, *stored);
    hash = {.type = row.type,
            .deadline = row.deadline,
            .field_count = row.field_count,
            .field_names = Bytes(row.names),
            .summary = Bytes(row.summary)};
  }
  last_hash_key_ = key;
  return last_hash_.emplace(hash);
}

Transaction::Key KeyReader::Get(BytesView key) {
  if (Key string = StoredString(key); IsLive(string)) return string;
  if (Key hash = StoredHash(key); IsLive(hash)) return hash;
  return {};
}

std::optional<Bytes> KeyReader::GetMember(BytesView key, MemberKind member, BytesView name) {
  FetchPartFor(key, name);
  std::optional<Bytes> value = rows().Get(MemberRowKey(key, member, name));
  if (value) NoteValue(value->size());
  Count(member != MemberKind::kField, key.size() + name.size() + (value ? value->size() : 0));
  return value;
}

void KeyReader::Count(uint64_t rows, size_t bytes) {
  if (row_check_ && (++reads_ % kReadsPerCheck == 0 || bytes > kBytesPerCheck)) row_check_();
  PassOver(rows, bytes);
}

RowVisitor KeyReader::Counting(size_t prefix_bytes, const FieldVisitor& visit) {
  return [this, prefix_bytes, &visit](BytesView row_key, BytesView value) {
    Count(1, row_key.size() + value.size());
    NoteValue(value.size());
    read_sizes_.total += row_key.size();
    return visit(row_key.substr(prefix_bytes), value);
  };
}

void KeyReader::Walk(BytesView from, BytesView to, ScanOrder order, const RowVisitor& visit) {
  uint64_t deleted = 0;
  const GapVisitor on_gap = [&deleted](BytesView, size_t more) {
    deleted += more;
    return true;
  };
  order == ScanOrder::kAscending ? rows().Walk(from, to, visit, on_gap)
                                 : rows().WalkBack(from, to, visit, on_gap);
  if (deleted < kDeletedPerRow) return;
  if (row_check_) row_check_();
  PassOver(std::min(deleted / kDeletedPerRow, kMostRowsForDeleted), 0);
}

void KeyReader::ScanFields(BytesView key, BytesView from, const FieldVisitor& visit) {
  const Bytes prefix = RowKey(RowKind::kField, key);
  Walk(RowKey(RowKind::kField, key, from), PrefixEnd(prefix), ScanOrder::kAscending,
       Counting(prefix.size(), visit));
}

void KeyReader::ScanMembers(BytesView key, const MemberRange& range, ScanOrder order,
                            const FieldVisitor& visit) {
  const Bytes prefix = MemberRowKey(key, range.member);
  const Bytes from = prefix + range.from;
  const Bytes to = range.to.empty() ? PrefixEnd(prefix) : prefix + range.to;
  if (from >= to) return;
  Walk(from, to, order, Counting(prefix.size(), visit));
}

std::optional<Bytes> KeyReader::ScanMemberPage(BytesView key, MemberKind member, BytesView from,
                                               const FieldVisitor& visit) {
  const Bytes prefix = MemberRowKey(key, member);
  size_t deleted = 0;
  const auto next = ScanPage(rows(), prefix + Bytes(from), PrefixEnd(prefix), kMostRows,
                             Counting(prefix.size(), visit), &deleted);
  Count(deleted, 0);
  if (!next) return std::nullopt;
  return next->substr(prefix.size());
}

std::optional<Bytes> KeyReader::ScanKeys(Type type, BytesView from, const KeyVisitor& visit) {
  constexpr size_t kMostBytes = kMiB;
  const RowKind kind = RowKindOf(type);
  size_t bytes = 0;
  const auto look = [&](BytesView row_key, BytesView value) {
    if (bytes >= kMostBytes) return false;
    bytes += row_key.size() + value.size();
    const Row row = ParseRow(row_key, value);
    return FateOf(row.deadline) == LogTime::Fate::kExpired || visit(row.key, row.type);
  };
  const auto next =
      ScanPage(rows(), RowKey(kind, from), PrefixEnd(RowKey(kind, "")), kMostRows, look);
  if (!next) return std::nullopt;
  return next->substr(1);
}

uint64_t KeyReader::EstimateKeys(Type type) { return base().EstimateRows(RowKindOf(type)); }

void KeyReader::Prefetch(std::span<const ReadHint> hints) {
  // One row gains nothing by it.
  const bool many = hints.size() > 1 || (hints.size() == 1 && hints.front().all_fields);
  base().Fetch(many ? hints : hints.first(0), MayHaveHashes());
}

}  // namespace harbor
