#pragma once

#include <rocksdb/db.h>
#include <rocksdb/table_properties.h>

#include "log/state/kinds.h"

namespace harbor {

// Has each table list the kinds of row that it holds, and count its strings and headers.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewKindLister();

// The rows that are put, less those that are deleted. So one that is overwritten or has expired
// counts until it is compacted.
uint64_t EstimateRowsIn(const rocksdb::TablePropertiesCollection& tables, RowKind kind);

// If [from, to) is of one kind, leaves out the tables that have none of it. A scan otherwise holds
// the next row of each run, however large that is and however far beyond its end.
void SkipTablesOfOtherKinds(BytesView from, BytesView to, rocksdb::ReadOptions& options);

}  // namespace harbor
