#include "log/state/key_reader.h"

#include <utility>

#include "core/base/varint.h"
#include "log/state/scan_page.h"

namespace harbor {
namespace {

// Of a page, deleted ones included.
constexpr size_t kMostRows = 10'000;

}  // namespace

bool KeyReader::Hides(BytesView key, WallMs expires_ms) {
  if (!HasExpired(expires_ms, now_ms() + guessed_ms)) return false;
  if (!HasExpired(expires_ms, now_ms_)) {
    // Deleting the key takes further reads, once the job has run.
    if (base().on_loop) throw NeedsThread();
    const std::optional<Bytes> life = LifeOf(key, expires_ms);
    if (guessed_ms > 0 && life && life->empty()) return false;
    if (!life || !HasOutlived(*life)) {
      Fail(Fault::kUnavailable,
           "a key may have expired, but the site has just booted and no peer "
           "has confirmed its clocks; try again in two minutes");
    }
    overdue_.insert_or_assign(Bytes(key), expires_ms);
    expires_ms -= doubted_ms + guessed_ms;
  }
  latest_expiry_seen_ = std::max(latest_expiry_seen_, expires_ms);
  return true;
}

std::optional<Bytes> KeyReader::LifeOf(BytesView key, WallMs expires_ms) {
  const Bytes row_key = RowKey(RowKind::kLife, key);
  const std::optional<Bytes> stored = rows().Get(row_key);
  if (!stored) return std::nullopt;
  const Row life = ParseRow(row_key, *stored);
  return life.expires_ms == expires_ms ? std::optional(Bytes(life.value)) : std::nullopt;
}

bool KeyReader::HasOutlived(BytesView life) const {
  const std::optional<uint64_t> life_ms = TryTakeVarint(life);
  return life_ms && std::cmp_less_equal(*life_ms, now_ms() - booted_ms);
}

Transaction::Key KeyReader::StoredString(BytesView key) {
  const Bytes row_key = RowKey(RowKind::kString, key);
  std::optional<Bytes> stored = rows().Get(row_key);
  if (!stored) return {};
  const Row row = ParseRow(row_key, *stored);
  stored->erase(0, stored->size() - row.value.size());
  return {.type = Type::kString, .expires_ms = row.expires_ms, .value = std::move(*stored)};
}

Transaction::Key KeyReader::StoredHash(BytesView key) {
  if (!MayHaveHashes()) return {};
  if (last_hash_ && last_hash_key_ == key) return *last_hash_;
  const Bytes row_key = RowKey(RowKind::kHash, key);
  Key hash;
  if (const std::optional<Bytes> stored = rows().Get(row_key)) {
    const Row row = ParseRow(row_key, *stored);
    hash = {.type = Type::kHash,
            .expires_ms = row.expires_ms,
            .field_count = row.field_count,
            .field_names = Bytes(row.names)};
  }
  last_hash_key_ = key;
  return last_hash_.emplace(hash);
}

Transaction::Key KeyReader::Get(BytesView key) {
  if (Key string = StoredString(key); IsLive(key, string)) return string;
  if (Key hash = StoredHash(key); IsLive(key, hash)) return hash;
  return {};
}

std::optional<Bytes> KeyReader::GetField(BytesView key, BytesView field) {
  return rows().Get(RowKey(RowKind::kField, key, field));
}

void KeyReader::ScanFields(BytesView key, BytesView from, const FieldVisitor& visit) {
  const Bytes prefix = RowKey(RowKind::kField, key);
  rows().Scan(RowKey(RowKind::kField, key, from), PrefixEnd(prefix),
              [&](BytesView row_key, BytesView value) {
                return visit(row_key.substr(prefix.size()), value);
              });
}

std::optional<Bytes> KeyReader::ScanFieldPage(BytesView key, BytesView from,
                                              const FieldVisitor& visit) {
  const Bytes prefix = RowKey(RowKind::kField, key);
  const auto next = ScanPage(rows(), RowKey(RowKind::kField, key, from), PrefixEnd(prefix),
                             kMostRows, [&](BytesView row_key, BytesView value) {
                               return visit(row_key.substr(prefix.size()), value);
                             });
  if (!next) return std::nullopt;
  return next->substr(prefix.size());
}

std::optional<Bytes> KeyReader::ScanKeys(Type type, BytesView from, const KeyVisitor& visit) {
  constexpr size_t kMostBytes = kMiB;
  HARBOR_CHECK(type != Type::kNone);
  const RowKind kind = type == Type::kString ? RowKind::kString : RowKind::kHash;
  size_t bytes = 0;
  const auto look = [&](BytesView row_key, BytesView value) {
    if (bytes >= kMostBytes) return false;
    bytes += row_key.size() + value.size();
    const Row row = ParseRow(row_key, value);
    return Hides(row.key, row.expires_ms) || visit(row.key, type);
  };
  const auto next =
      ScanPage(rows(), RowKey(kind, from), PrefixEnd(RowKey(kind, "")), kMostRows, look);
  if (!next) return std::nullopt;
  return next->substr(1);
}

void KeyReader::Prefetch(std::span<const ReadHint> hints) {
  // One row gains nothing by it.
  const bool many = hints.size() > 1 || (hints.size() == 1 && hints.front().all_fields);
  base().Fetch(many ? hints : hints.first(0), MayHaveHashes());
}

}  // namespace harbor
