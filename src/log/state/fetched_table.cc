#include "log/state/fetched_table.h"

#include <bit>

namespace harbor {

size_t FetchedTable::SlotOf(BytesView row_key, size_t hash) const {
  for (size_t slot = hash;; ++slot) {
    slot &= slots_.size() - 1;
    if (slots_[slot] == 0) return slot;
    const Row& row = rows_[slots_[slot] - 1];
    if (row.hash == hash && KeyOf(row) == row_key) return slot;
  }
}

std::optional<RowLayer::Value> FetchedTable::Find(BytesView row_key) const {
  const uint32_t number = rows_.empty() ? 0 : slots_[SlotOf(row_key, BytesHash()(row_key))];
  if (number == 0) return std::nullopt;
  const uint32_t value = rows_[number - 1].value;
  return value == 0 ? RowLayer::Value() : RowLayer::Value(values_[value - 1]);
}

void FetchedTable::Add(BytesView row_key, std::optional<Bytes> value) {
  Reserve(1);
  const size_t hash = BytesHash()(row_key);
  uint32_t& number = slots_[SlotOf(row_key, hash)];
  if (number != 0) return;
  rows_.emplace_back(hash, keys_.size(), row_key.size(), value ? values_.size() + 1 : 0);
  number = rows_.size();
  keys_.append(row_key);
  if (value) values_.push_back(std::move(*value));
}

void FetchedTable::Merge(FetchedTable other) {
  Reserve(other.rows_.size());
  for (const Row& row : other.rows_) {
    Add(other.KeyOf(row),
        row.value == 0 ? std::nullopt : std::optional(std::move(other.values_[row.value - 1])));
  }
}

void FetchedTable::Reserve(size_t more_rows) {
  const size_t slots = 2 * (rows_.size() + more_rows);
  if (slots <= slots_.size()) return;
  slots_.assign(std::bit_ceil(slots), 0);
  rows_.reserve(slots_.size() / 2);
  for (uint32_t number = 0; const Row& row : rows_) {
    slots_[SlotOf(KeyOf(row), row.hash)] = ++number;
  }
}

}  // namespace harbor
