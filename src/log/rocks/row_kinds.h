#pragma once

#include <rocksdb/options.h>
#include <rocksdb/table_properties.h>

#include "core/base/types.h"

namespace harbor {

// Has each table list the kinds of row that it holds.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewKindLister();

// If [from, to) is of one kind, leaves out the tables that have none of it. A scan otherwise holds
// the next row of each run, however large that is and however far beyond its end.
void SkipTablesOfOtherKinds(BytesView from, BytesView to, rocksdb::ReadOptions& options);

}  // namespace harbor
