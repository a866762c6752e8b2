#pragma once

// A small hash's header lists the names of all its fields, each after its length. It can then be
// deleted without a scan. An empty list says nothing: the hash is, or once was, too large for one.

#include <vector>

#include "core/base/types.h"

namespace harbor {

// Each new field ships the list again.
constexpr size_t kMaxFieldNamesBytes = 128;

// Throws kCorrupt.
std::vector<BytesView> SplitFieldNames(BytesView names);
// Throws kCorrupt unless the list is empty or names this many.
void CheckFieldNames(BytesView names, uint64_t field_count);

// `field_count` is from before the change.
void AddFieldName(Bytes& names, uint64_t field_count, BytesView field);
void RemoveFieldName(Bytes& names, BytesView field);
bool HasFieldName(BytesView names, BytesView field);

}  // namespace harbor
