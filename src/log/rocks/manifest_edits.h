#pragma once

#include <vector>

#include "core/base/types.h"

namespace harbor {

// Each record of a manifest is an edit to the list of tables, and names the first and last key of
// those that it adds. These lead to the same list, but never mention a table that is not on it.
// `edits` must have been written by this build's RocksDB.
std::vector<Bytes> WithoutRemovedTables(const std::vector<Bytes>& edits);

}  // namespace harbor
