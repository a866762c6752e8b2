#pragma once

// A log's state is an ordered map of rows. Numbers are varints; log/state/deadline.h has deadlines.
//
//   'e', due_ms in 8 bytes, key  ->  nothing
//   'f', key length, key, field  ->  value
//   'f', 0x80, 0, key length, key, MemberKind, name  ->  value
//   'h', key                     ->  deadline, field_count, [field names]
//                                or  deadline, 0, KeyType, count, summary
//   'i'                          ->  a row key
//   'l', key                     ->  deadline, life_ms
//   's', key                     ->  deadline, value
//
// The first forms of 'f' and 'h' are a hash's, and the second those of any other collection: see
// log/state/members.h. No varint begins with 0x80, 0 and no hash has 0 fields, so each row says by
// itself what it is. A collection has members only while it has a header.
//
// A collection that expires has a deadline row, 'e', by which it is found when its time has come.
// Harbor 0.1.0 wrote none; 'i' says below which header they have all been filed since.
//
// Only 0.3.0 wrote rows 'l'. Nothing reads them, and they are dropped when they expire.
//
// Each effect overwrites or deletes rows, or bytes of one, without reading any. So a copy whose
// rows were taken at different positions becomes exact once the log is replayed from before the
// first of them.

#include "log/state/entry.h"

namespace harbor {

// Whatever stores or sends rows names this.
constexpr uint8_t kRowFormatVersion = 1;

// Deadlines are rounded up to this. A hash that is renewed often then seldom moves its row, and
// those due together are read in order.
constexpr WallMs kDeadlineStepMs = 1000;
// The time in the deadline row of a hash with this expiry, or 0 if it has none.
WallMs DueTime(Deadline deadline);
Bytes DeadlineRowKey(WallMs due_ms, BytesView key);

// `field` counts only for kField.
Bytes RowKey(RowKind kind, BytesView key, BytesView field = {});
// What the row keys of a collection's members start with, unless it is a hash.
Bytes MembersPrefix(BytesView key);
Bytes MemberRowKey(BytesView key, MemberKind member, BytesView name = {});
// The first row key above all that start with `prefix`, which starts with a RowKind.
Bytes PrefixEnd(BytesView prefix);
// The start of a member's row key that its whole collection shares. Nothing for other keys.
std::optional<BytesView> FieldsPrefix(BytesView row_key);

// Points into the row it was read from.
struct Row {
  RowKind kind{};
  BytesView key;  // The user's.
  BytesView field;
  BytesView value;
  uint64_t field_count = 0;
  Deadline deadline;  // Never for a field, which lasts as long as its hash's row.
  BytesView names;
  WallMs due_ms = 0;
  KeyType type = KeyType::kNone;  // Of a string or a header.
  MemberKind member = MemberKind::kField;
  BytesView summary;
};

// Rejects all malformed rows, with kCorrupt.
Row ParseRow(BytesView row_key, BytesView row_value);

// Such rows keep an index, and are not exported.
bool IsBookkeeping(const Row& row);
// For any other row. They point into it.
Effect EffectThatPuts(const Row& row);
Effect EffectThatDeletes(const Row& row);

// Whether an engine may drop this row once its files reach `time_ms`. Two copies of one state may
// differ in such rows, and in no others.
bool IsDroppable(BytesView row_key, BytesView row_value, WallMs time_ms);

// What one effect does to the rows. Reuse one to spare allocations.
struct RowChange {
  using Op = RowOp;

  // Keeps a view of the effect's value.
  void Assign(const Effect& effect);

  Op op{};
  Bytes key;  // No deleted prefix starts with another.
  // The row's value, or the patch, is these two, joined.
  Bytes value_head;
  BytesView value_tail;
};

}  // namespace harbor
