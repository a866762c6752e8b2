#pragma once

#include "state/engine.h"

namespace harbor {

// Snapshot::GetMany, for a snapshot of tables on a StoreFileSystem. Looks each row up in the
// caches, and then reads those that need a file on several threads.
FetchedRows GetManyFromTables(const Snapshot& tables, std::vector<Bytes> row_keys);

}  // namespace harbor
