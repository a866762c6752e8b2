#include "log/state/field_names.h"

#include "core/base/varint.h"

namespace harbor {
namespace {

BytesView TakeName(BytesView& names) {
  return TakeSized(names, kMaxFieldNamesBytes, "a field name's length");
}

}  // namespace

std::vector<BytesView> SplitFieldNames(BytesView names) {
  std::vector<BytesView> fields;
  while (!names.empty()) {
    fields.push_back(TakeName(names));
  }
  return fields;
}

void CheckFieldNames(BytesView names, uint64_t field_count) {
  uint64_t named = 0;
  for (; !names.empty(); ++named) {
    TakeName(names);
  }
  if (named != 0 && named != field_count) {
    Fail(Fault::kCorrupt, "a hash of {} fields names {}", field_count, named);
  }
}

void AddFieldName(Bytes& names, uint64_t field_count, BytesView field) {
  if (names.empty() && field_count > 0) return;
  AppendSized(names, field);
  if (names.size() > kMaxFieldNamesBytes) names.clear();
}

void RemoveFieldName(Bytes& names, BytesView field) {
  Bytes kept;
  for (const BytesView name : SplitFieldNames(names)) {
    if (name != field) AppendSized(kept, name);
  }
  names = std::move(kept);
}

bool HasFieldName(BytesView names, BytesView field) {
  while (!names.empty()) {
    if (TakeName(names) == field) return true;
  }
  return false;
}

}  // namespace harbor
