#include "log/state/prefetched.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "log/state/field_names.h"
#include "log/state/members.h"
#include "log/state/rows.h"
#include "log/state/scan_page.h"

namespace harbor {
namespace {

constexpr size_t kRowOverheadBytes = 96;
// Larger hashes are not fetched whole, and none is once this much has been fetched.
constexpr uint64_t kMostFields = 128;
constexpr size_t kMostHashBytes = 64 * kKiB;
constexpr size_t kFullBytes = 4 * kMiB;

Rows::const_iterator FirstFrom(const Rows& rows, BytesView from) {
  return std::ranges::lower_bound(rows, from, {}, [](auto& row) { return BytesView(row.first); });
}

// As ReadHint::end asks.
std::optional<Bytes> RowAtEnd(const Row& header, int end) {
  if (header.type == KeyType::kSet) {
    return MemberRowKey(header.key, MemberKind::kPlaced, EncodePlace(header.field_count - 1));
  }
  if (header.type != KeyType::kList) return std::nullopt;
  const auto [head, tail] = ListBounds::Decode(header.summary);
  return MemberRowKey(header.key, MemberKind::kElement, EncodePlace(end > 0 ? head : tail - 1));
}

Bytes FirstRowOf(const Row& header) {
  if (header.type == KeyType::kList) return RowAtEnd(header, 1).value();
  if (header.type == KeyType::kSet) return MemberRowKey(header.key, MemberKind::kPlaced);
  if (header.type == KeyType::kSortedSet) {
    return MemberRowKey(header.key, MemberKind::kOrder,
                        EncodeScore(ScoreBounds::Decode(header.summary).low));
  }
  return MemberRowKey(header.key, MemberKind::kMessage,
                      StreamSummary::Decode(header.summary).first.Encode());
}

}  // namespace

// A key's string, its hash and a field: each is asked for only if the one before calls for it.
class Prefetched::Rounds {
 public:
  Rounds(Prefetched& owner, const Snapshot& snapshot, std::span<const ReadHint> hints,
         bool may_have_hashes)
      : lacking(hints.size()),
        owner_(owner),
        snapshot_(snapshot),
        hints_(hints),
        may_have_hashes_(may_have_hashes),
        open_(hints.size()) {
    std::iota(open_.begin(), open_.end(), 0);
    owner.position_ = std::min(owner.position_, snapshot.applied().position);
    owner.time_ms_ = std::max(owner.time_ms_, snapshot.applied().time_ms);
    owner.rows_.Reserve(hints.size() * 3 / 2);
  }

  // Chooses the rows to ask for. False if there are none.
  bool Next() {
    asking_.clear();
    row_keys.clear();
    size_t key_bytes = 0;
    for (const size_t i : std::exchange(open_, {})) {
      // Each field's row repeats the key of its hash, so a short request can name gigabytes.
      if (key_bytes >= kFullBytes) {
        lacking[i] = true;
        continue;
      }
      while (std::optional<Bytes> row_key = owner_.NextLacking(hints_[i], may_have_hashes_)) {
        key_bytes += row_key->size();
        if (!snapshot_.KnownAbsent(*row_key)) {
          asking_.push_back(i);
          row_keys.push_back(std::move(*row_key));
          break;
        }
        owner_.bytes_ += kRowOverheadBytes + row_key->size();
        owner_.rows_.Add(*row_key);
      }
    }
    return !asking_.empty();
  }

  // Returns whether all that were asked for have come.
  bool Take(FetchedRows got) {
    for (auto& [key, value] : got) {
      owner_.bytes_ += kRowOverheadBytes + key.size() + (value ? value->size() : 0);
      owner_.rows_.Add(key, std::move(value));
    }
    for (size_t i = 0; i < asking_.size(); ++i) {
      if (owner_.rows_.Find(row_keys[i])) {
        open_.push_back(asking_[i]);
      } else {
        lacking[asking_[i]] = true;
      }
    }
    return open_.size() == asking_.size();
  }

  std::vector<Bytes> row_keys;
  std::vector<bool> lacking;  // For each hint.

 private:
  Prefetched& owner_;
  const Snapshot& snapshot_;
  const std::span<const ReadHint> hints_;
  const bool may_have_hashes_;
  std::vector<size_t> open_;    // Hints that may need more.
  std::vector<size_t> asking_;  // The hint of each row key.
};

Task<bool> Prefetched::FetchOnLoop(const Snapshot& snapshot, std::span<const ReadHint> hints,
                                   bool may_have_hashes) {
  try {
    Rounds rounds(*this, snapshot, hints, may_have_hashes);
    while (rounds.Next()) {
      if (!rounds.Take(co_await snapshot.GetOnLoop(rounds.row_keys))) co_return false;
    }
    co_return std::ranges::count(rounds.lacking, true) == 0 &&
        std::ranges::none_of(hints, std::bind_front(&Prefetched::WantsAllFields, this));
  } catch (const Error&) {
    co_return false;
  }
}

std::vector<bool> Prefetched::Fetch(const Snapshot& snapshot, std::span<const ReadHint> hints,
                                    bool may_have_hashes, Reach reach) {
  try {
    return FetchOrThrow(snapshot, hints, may_have_hashes, reach);
  } catch (const Error&) {
    // After one failure more are likely, and each may take long.
    return std::vector<bool>(hints.size(), true);
  }
}

std::vector<bool> Prefetched::FetchOrThrow(const Snapshot& snapshot,
                                           std::span<const ReadHint> hints, bool may_have_hashes,
                                           Reach reach) {
  Rounds rounds(*this, snapshot, hints, may_have_hashes);
  while (rounds.Next()) {
    rounds.Take(reach == Reach::kAll ? snapshot.GetMany(rounds.row_keys)
                                     : snapshot.GetCached(rounds.row_keys));
  }
  std::vector<bool> lacking = std::move(rounds.lacking);
  if (may_have_hashes && reach == Reach::kAll) FetchNamedFields(snapshot, hints);
  for (size_t i = 0; may_have_hashes && i < hints.size(); ++i) {
    if (!WantsAllFields(hints[i])) continue;
    if (reach == Reach::kAll) FetchAllFields(snapshot, hints[i].key);
    if (WantsAllFields(hints[i])) lacking[i] = true;
  }
  return lacking;
}

std::optional<Bytes> Prefetched::NextLacking(const ReadHint& hint, bool may_have_hashes) {
  bool is_string = false;
  if (!hint.only_replaced) {
    Bytes string_key = RowKey(RowKind::kString, hint.key);
    const auto string = rows_.Find(string_key);
    if (!string) return string_key;
    is_string = may_have_hashes && *string &&
                !ParseRow(string_key, **string).deadline.IsReachedBy(time_ms_);
  }
  if (!may_have_hashes) return std::nullopt;

  // Only an expired string can have a hash beside it, and only a hash has fields.
  Bytes hash_key = RowKey(RowKind::kHash, hint.key);
  if (is_string) rows_.Add(hash_key);
  const auto hash = rows_.Find(hash_key);
  if (!hash) return hash_key;
  if (!*hash && (hint.field || hint.all_fields) && !hint.only_replaced) {
    const bool of_hash = hint.member == MemberKind::kField;
    hashes_.try_emplace(of_hash ? RowKey(RowKind::kField, hint.key) : MembersPrefix(hint.key));
  }
  if (hint.end != 0 && *hash) {
    std::optional<Bytes> end_key = RowAtEnd(ParseRow(hash_key, **hash), hint.end);
    if (end_key && !Find(*end_key)) return end_key;
  }
  if (!hint.field) return std::nullopt;
  Bytes field_key = MemberRowKey(hint.key, hint.member, *hint.field);
  return Find(field_key) ? std::nullopt : std::optional(std::move(field_key));
}

bool Prefetched::WantsAllFields(const ReadHint& hint) const {
  if (!hint.all_fields) return false;
  const Bytes hash_key = RowKey(RowKind::kHash, hint.key);
  const auto hash = rows_.Find(hash_key);
  if (!hash || !*hash) return false;
  const Row header = ParseRow(hash_key, **hash);
  if (header.type != KeyType::kHash) return !warmed_.contains(hint.key);
  return header.field_count <= kMostFields && !hashes_.contains(RowKey(RowKind::kField, hint.key));
}

// Lookups go side by side, where a scan of each hash would wait for its blocks in turn.
void Prefetched::FetchNamedFields(const Snapshot& snapshot, std::span<const ReadHint> hints) {
  std::map<Bytes, std::set<Bytes>> named;  // Row keys, by their prefix.
  std::vector<Bytes> row_keys;
  size_t key_bytes = 0;
  for (const ReadHint& hint : hints) {
    if (key_bytes >= kFullBytes || !WantsAllFields(hint)) continue;
    const Bytes hash_key = RowKey(RowKind::kHash, hint.key);
    const RowLayer::Value hash = rows_.Find(hash_key).value();
    for (const BytesView name : SplitFieldNames(ParseRow(hash_key, hash.value()).names)) {
      named[RowKey(RowKind::kField, hint.key)].insert(
          row_keys.emplace_back(RowKey(RowKind::kField, hint.key, name)));
      key_bytes += row_keys.back().size();
    }
  }
  if (row_keys.empty() || bytes_ >= kFullBytes) return;
  FetchedRows got = snapshot.GetMany(std::move(row_keys));
  for (const auto& [prefix, keys] : named) {
    if (!std::ranges::all_of(keys, [&](const Bytes& key) { return got.contains(key); })) continue;
    Rows& fields = hashes_[prefix];
    for (const Bytes& key : keys) {
      // The header may be older than the snapshot.
      std::optional<Bytes>& value = got.at(key);
      if (!value) continue;
      bytes_ += kRowOverheadBytes + key.size() + value->size();
      fields.emplace_back(key, std::move(*value));
    }
  }
}

void Prefetched::FetchAllFields(const Snapshot& snapshot, BytesView key) {
  const Bytes header_key = RowKey(RowKind::kHash, key);
  const RowLayer::Value stored = rows_.Find(header_key).value();
  if (const Row header = ParseRow(header_key, stored.value()); header.type != KeyType::kHash) {
    // Scans of these start from an end, so that is brought into the cache of blocks.
    ScanPage(snapshot, FirstRowOf(header), PrefixEnd(MembersPrefix(key)), /*most_rows=*/1,
             [](BytesView, BytesView) { return false; });
    warmed_.emplace(key);
    return;
  }
  if (bytes_ >= kFullBytes) return;
  const Bytes prefix = RowKey(RowKind::kField, key);
  Rows fields;
  size_t bytes = 0;
  snapshot.Scan(prefix, PrefixEnd(prefix), [&](BytesView row_key, BytesView value) {
    bytes += kRowOverheadBytes + row_key.size() + value.size();
    if (bytes <= kMostHashBytes) fields.emplace_back(row_key, value);
    return bytes <= kMostHashBytes;
  });
  if (bytes > kMostHashBytes) return;
  bytes_ += bytes;
  hashes_.emplace(prefix, std::move(fields));
}

void Prefetched::Merge(Prefetched other) {
  rows_.Merge(std::move(other.rows_));
  hashes_.merge(other.hashes_);
  warmed_.merge(other.warmed_);
  position_ = std::min(position_, other.position_);
  time_ms_ = std::max(time_ms_, other.time_ms_);
  bytes_ += other.bytes_;
}

const Rows* Prefetched::HashOf(BytesView row_key) const {
  const std::optional<BytesView> prefix = FieldsPrefix(row_key);
  const auto found = prefix ? hashes_.find(*prefix) : hashes_.end();
  return found != hashes_.end() ? &found->second : nullptr;
}

std::optional<RowLayer::Value> Prefetched::Find(BytesView row_key) const {
  if (const auto row = rows_.Find(row_key)) return row;
  const Rows* fields = HashOf(row_key);
  if (fields == nullptr) return std::nullopt;
  const auto field = FirstFrom(*fields, row_key);
  const bool exists = field != fields->end() && field->first == row_key;
  return exists ? RowLayer::Value(field->second) : RowLayer::Value();
}

bool Prefetched::Scan(BytesView from, BytesView to, const RowVisitor& visit) const {
  const Rows* fields = HashOf(from);
  if (fields == nullptr || to.empty() || to > PrefixEnd(*FieldsPrefix(from))) return false;
  for (auto row = FirstFrom(*fields, from); row != fields->end() && row->first < to; ++row) {
    if (!visit(row->first, row->second)) break;
  }
  return true;
}

}  // namespace harbor
