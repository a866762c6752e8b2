#pragma once

// A log's state is an ordered map of rows, in three ranges. Numbers are varints.
//
//   'f', key length, key, field  ->  value
//   'h', key                     ->  expires_ms, field_count
//   's', key                     ->  expires_ms, value
//
// Each effect overwrites or deletes rows without reading any. So a copy whose rows were taken at
// different positions becomes exact once the log is replayed from before the first of them.

#include "state/entry.h"

namespace harbor {

// Whatever stores or sends rows names this.
constexpr uint8_t kRowFormatVersion = 1;

enum class RowKind : char { kField = 'f', kHash = 'h', kString = 's' };

constexpr bool HasExpired(WallMs expires_ms, WallMs now_ms) {
  return expires_ms != 0 && expires_ms <= now_ms;
}

// `field` counts only for kField.
Bytes RowKey(RowKind kind, BytesView key, BytesView field = {});
// The first row key above all that start with `prefix`, which starts with a RowKind.
Bytes PrefixEnd(BytesView prefix);
// The start of a field's row key that all fields of its hash share. Nothing for other keys.
std::optional<BytesView> FieldsPrefix(BytesView row_key);

// Points into the row it was read from.
struct Row {
  RowKind kind{};
  BytesView key;  // The user's.
  BytesView field;
  BytesView value;
  uint64_t field_count = 0;
  WallMs expires_ms = 0;  // 0 for a field, which lasts as long as its hash's row.
};

// Rejects all malformed rows, with kCorrupt.
Row ParseRow(BytesView row_key, BytesView row_value);

// Whether an engine may drop this row once its files reach `time_ms`. Two copies of one state may
// differ in such rows, and in no others.
bool IsDroppable(BytesView row_key, BytesView row_value, WallMs time_ms);

// What one effect does to the rows. Reuse one to spare allocations.
struct RowChange {
  enum class Op : uint8_t { kPut, kDelete, kDeletePrefix };

  // Keeps a view of the effect's value.
  void Assign(const Effect& effect);

  Op op{};
  Bytes key;  // No deleted prefix starts with another.
  // The row's value is these two, joined.
  Bytes value_head;
  BytesView value_tail;
};

}  // namespace harbor
