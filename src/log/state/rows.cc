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
constexpr BytesView kMembersMark{"f\x80\x00", 3};

void AppendRowKey(Bytes& out, RowKind kind, BytesView key, BytesView field) {
  out.push_back(Raw(kind));
  if (kind == RowKind::kField) {
    AppendSized(out, key);
    out.append(field);
  } else {
    out.append(key);
  }
}

void AppendMemberRowKey(Bytes& out, BytesView key, MemberKind member, BytesView name) {
  if (member == MemberKind::kField) return AppendRowKey(out, RowKind::kField, key, name);
  AppendSized(out.append(kMembersMark), key);
  (out += Raw(member)).append(name);
}

void ParseMember(BytesView row_key, Row& row) {
  const bool marked = row_key.starts_with(kMembersMark);
  row.field = row_key.substr(marked ? kMembersMark.size() : 1);
  row.key = TakeSized(row.field, kMaxKeyBytes, "a key's length");
  if (!marked) return;
  if (!row.field.empty()) row.member = static_cast<MemberKind>(row.field[0]);
  if (row.member == MemberKind::kField || !IsKnown(row.member)) {
    Fail(Fault::kCorrupt, "a member's row is malformed");
  }
  row.field.remove_prefix(1);
}

void ParseHeader(Row& row) {
  BytesView rest = std::exchange(row.value, {});
  row.deadline = TakeDeadline(rest);
  const bool typed = rest.starts_with('\0');
  rest.remove_prefix(typed);
  row.type = typed ? static_cast<KeyType>(TakeVarint(rest, Raw(KeyType::kStream), "a key's type"))
                   : KeyType::kHash;
  row.field_count = TakeMemberCount(rest, row.type);
  (typed ? row.summary : row.names) = rest;
  if ((typed && row.type <= KeyType::kHash) || row.names.size() > kMaxFieldNamesBytes ||
      row.summary.size() > kMaxSummaryBytes) {
    Fail(Fault::kCorrupt, "a collection's header is malformed");
  }
  CheckFieldNames(row.names, row.field_count);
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

Bytes MembersPrefix(BytesView key) {
  Bytes out(kMembersMark);
  AppendSized(out, key);
  return out;
}

Bytes MemberRowKey(BytesView key, MemberKind member, BytesView name) {
  Bytes out;
  out.reserve(12 + key.size() + name.size());
  AppendMemberRowKey(out, key, member, name);
  return out;
}

Bytes PrefixEnd(BytesView prefix) {
  Bytes end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

std::optional<BytesView> FieldsPrefix(BytesView row_key) {
  if (!row_key.starts_with(Raw(RowKind::kField))) return std::nullopt;
  BytesView rest = row_key.substr(row_key.starts_with(kMembersMark) ? kMembersMark.size() : 1);
  const std::optional<uint64_t> size = TryTakeVarint(rest);
  if (!size || *size > rest.size()) return std::nullopt;
  return row_key.substr(0, row_key.size() - rest.size() + *size);
}

Row ParseRow(BytesView row_key, BytesView row_value) {
  if (row_key.empty()) Fail(Fault::kCorrupt, "a row has no key");
  Row row{.kind = static_cast<RowKind>(row_key[0]), .key = row_key.substr(1), .value = row_value};
  switch (row.kind) {
    case RowKind::kField:
      ParseMember(row_key, row);
      break;
    case RowKind::kHash:
      ParseHeader(row);
      break;
    case RowKind::kDeadline:
      row.due_ms = TakeDueTime(row.key);
      break;
    case RowKind::kFiledBelow:
      break;
    case RowKind::kString:
      row.type = KeyType::kString;
      [[fallthrough]];
    case RowKind::kLife:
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

bool IsBookkeeping(const Row& row) {
  return row.kind == RowKind::kField ? IsBookkeeping(KindThatPuts(row.member))
                                     : row.type == KeyType::kNone;
}

Effect EffectThatPuts(const Row& row) {
  return {.kind = row.kind == RowKind::kField ? KindThatPuts(row.member) : KindThatPuts(row.type),
          .key = row.key,
          .field = row.field,
          .value = row.value,
          .field_count = row.field_count,
          .deadline = row.deadline,
          .summary = row.summary};
}

Effect EffectThatDeletes(const Row& row) {
  return {row.kind == RowKind::kField ? KindThatDeletes(row.member) : KindThatDeletes(row.type),
          row.key, row.field};
}

bool IsDroppable(BytesView row_key, BytesView row_value, WallMs time_ms) {
  return (row_key.starts_with(Raw(RowKind::kString)) || row_key.starts_with(Raw(RowKind::kLife))) &&
         ParseRow(row_key, row_value).deadline.IsReachedBy(time_ms);
}

void RowChange::Assign(const Effect& effect) {
  key.clear();
  value_head.clear();
  const KindTraits& traits = TraitsOf(effect.kind);
  op = traits.op;
  if (traits.row == RowKind::kDeadline) {
    AppendDeadlineRowKey(key, effect.due_ms, effect.key);
  } else if (traits.Has(KindTraits::kField)) {
    AppendMemberRowKey(key, effect.key, traits.member, effect.field);
  } else if (effect.kind == EffectKind::kDeleteMembers) {
    key = MembersPrefix(effect.key);
  } else {
    AppendRowKey(key, traits.row, effect.key, {});
  }

  value_tail = traits.Has(KindTraits::kValue) ? effect.value : BytesView();
  if (op == Op::kPatch) return AppendStepHead(value_head, effect);
  if (traits.Has(KindTraits::kDeadline)) AppendDeadline(value_head, effect.deadline);
  if (!traits.Has(KindTraits::kCount)) return;
  const bool typed = traits.Has(KindTraits::kSummary);
  if (typed) AppendVarint(value_head += '\0', Raw(traits.type));
  AppendVarint(value_head, effect.field_count);
  value_tail = typed ? effect.summary : effect.names;
}

}  // namespace harbor
