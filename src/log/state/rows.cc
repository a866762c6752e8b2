#include "log/state/rows.h"

#include <algorithm>
#include <limits>

#include "core/base/varint.h"
#include "log/state/field_names.h"
#include "log/state/patch.h"

namespace harbor {
namespace {

constexpr uint64_t kMaxNumber = std::numeric_limits<int64_t>::max();
constexpr size_t kDueBytes = 8;

void AppendRowKey(Bytes& out, RowKind kind, BytesView key, BytesView field) {
  out.push_back(Raw(kind));
  if (kind == RowKind::kField) {
    AppendSized(out, key);
    out.append(field);
  } else {
    out.append(key);
  }
}

// The highest byte comes first, so that the rows sort by time.
void AppendDeadlineRowKey(Bytes& out, WallMs due_ms, BytesView key) {
  out.push_back(Raw(RowKind::kDeadline));
  for (size_t byte = kDueBytes; byte-- > 0;) {
    out.push_back(static_cast<char>(due_ms >> (8 * byte)));
  }
  out.append(key);
}

WallMs TakeDueTime(BytesView& in) {
  if (in.size() < kDueBytes) Fail(Fault::kCorrupt, "a deadline's row is malformed");
  uint64_t due_ms = 0;
  for (const char byte : in.substr(0, kDueBytes)) {
    due_ms = due_ms << 8 | static_cast<uint8_t>(byte);
  }
  in.remove_prefix(kDueBytes);
  return static_cast<WallMs>(due_ms);
}

}  // namespace

WallMs DueTime(Deadline deadline) {
  const WallMs at_ms = deadline.at_ms;
  const WallMs short_by = (kDeadlineStepMs - at_ms % kDeadlineStepMs) % kDeadlineStepMs;
  return at_ms + std::min<WallMs>(short_by, kMaxNumber - at_ms);
}

Bytes DeadlineRowKey(WallMs due_ms, BytesView key) {
  Bytes out;
  AppendDeadlineRowKey(out, due_ms, key);
  return out;
}

Bytes RowKey(RowKind kind, BytesView key, BytesView field) {
  Bytes out;
  out.reserve(4 + key.size() + field.size());
  AppendRowKey(out, kind, key, field);
  return out;
}

Bytes PrefixEnd(BytesView prefix) {
  Bytes end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

std::optional<BytesView> FieldsPrefix(BytesView row_key) {
  if (!row_key.starts_with(Raw(RowKind::kField))) return std::nullopt;
  BytesView rest = row_key.substr(1);
  const std::optional<uint64_t> size = TryTakeVarint(rest);
  if (!size || *size > rest.size()) return std::nullopt;
  return row_key.substr(0, row_key.size() - rest.size() + *size);
}

Row ParseRow(BytesView row_key, BytesView row_value) {
  if (row_key.empty()) Fail(Fault::kCorrupt, "a row has no key");
  Row row{.kind = static_cast<RowKind>(row_key[0]), .key = row_key.substr(1), .value = row_value};
  switch (row.kind) {
    case RowKind::kField:
      row.field = row.key;
      row.key = TakeSized(row.field, kMaxKeyBytes, "a key's length");
      break;
    case RowKind::kHash:
      row.deadline = TakeDeadline(row.value);
      row.field_count = TakeVarint(row.value, kMaxNumber, "a field count");
      row.names = std::exchange(row.value, {});
      if (row.field_count == 0 || row.names.size() > kMaxFieldNamesBytes) {
        Fail(Fault::kCorrupt, "a hash's row is malformed");
      }
      CheckFieldNames(row.names, row.field_count);
      break;
    case RowKind::kDeadline:
      row.due_ms = TakeDueTime(row.key);
      break;
    case RowKind::kFiledBelow:
      break;
    case RowKind::kLife:
    case RowKind::kString:
      row.deadline = TakeDeadline(row.value);
      break;
    default:
      Fail(Fault::kCorrupt, "a row has the unknown kind {}", static_cast<uint8_t>(row.kind));
  }
  if (row.key.size() > kMaxKeyBytes || row.field.size() > kMaxFieldBytes ||
      row.value.size() > kMaxValueBytes) {
    Fail(Fault::kCorrupt, "a row's key, field or value is above its size limit");
  }
  return row;
}

bool IsDroppable(BytesView row_key, BytesView row_value, WallMs time_ms) {
  return (row_key.starts_with(Raw(RowKind::kString)) || row_key.starts_with(Raw(RowKind::kLife))) &&
         ParseRow(row_key, row_value).deadline.IsReachedBy(time_ms);
}

void RowChange::Assign(const Effect& effect) {
  key.clear();
  value_head.clear();
  value_tail = HasValue(effect.kind) ? effect.value : BytesView();
  RowKind kind = RowKind::kField;
  op = Op::kDelete;
  switch (effect.kind) {
    case EffectKind::kPutLife:
    case EffectKind::kPutString:
      op = Op::kPut;
      kind = effect.kind == EffectKind::kPutLife ? RowKind::kLife : RowKind::kString;
      AppendDeadline(value_head, effect.deadline);
      break;
    case EffectKind::kDeleteString:
      kind = RowKind::kString;
      break;
    case EffectKind::kPutHash:
      op = Op::kPut;
      kind = RowKind::kHash;
      AppendDeadline(value_head, effect.deadline);
      AppendVarint(value_head, effect.field_count);
      value_tail = effect.names;
      break;
    case EffectKind::kDeleteHash:
      kind = RowKind::kHash;
      break;
    case EffectKind::kPutField:
      op = Op::kPut;
      break;
    case EffectKind::kDeleteField:
      break;
    case EffectKind::kDeleteFields:
      op = Op::kDeletePrefix;
      break;
    case EffectKind::kPutRange:
    case EffectKind::kPutExpiry:
      op = Op::kPatch;
      kind = RowKind::kString;
      AppendStepHead(value_head, effect);
      break;
    case EffectKind::kPutDeadline:
      op = Op::kPut;
      [[fallthrough]];
    case EffectKind::kDeleteDeadline:
      return AppendDeadlineRowKey(key, effect.due_ms, effect.key);
    case EffectKind::kPutFiledBelow:
      op = Op::kPut;
      kind = RowKind::kFiledBelow;
      break;
  }
  AppendRowKey(key, kind, effect.key, HasField(effect.kind) ? effect.field : BytesView());
}

}  // namespace harbor
