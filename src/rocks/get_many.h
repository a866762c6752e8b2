#pragma once

#include "state/engine.h"

namespace harbor {

// Sets `value` and returns true, or returns false if the row cannot be read.
using TryGetRow = std::function<bool(BytesView row_key, std::optional<Bytes>& value)>;

// Snapshot::GetMany, for a snapshot of tables on a StoreFileSystem. Looks each row up in the
// caches, and then reads those that need a file on several threads.
FetchedRows GetManyFromTables(const TryGetRow& get, std::vector<Bytes> row_keys);

}  // namespace harbor
