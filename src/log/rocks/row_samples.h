#pragma once

#include <rocksdb/db.h>
#include <rocksdb/table_properties.h>

#include "log/rocks/tree.h"

namespace harbor {

// Has each table list a few of its rows, drawn at random in proportion to their size.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewRowSampler();

// What became of one table's samples.
struct SampleFates {
  // For each: 0 if it is overwritten or deleted, or else when it expires, or else the end of time.
  std::vector<WallMs> deaths_ms;

  double DeadShare(WallMs time_ms) const;
};

// Looks up the samples of a table in a run. It is an estimate, so what cannot be read counts as
// alive. Blocks.
SampleFates LookUpSamples(rocksdb::DB& db, const TreeTable& table, int level);

// The name by which RocksDB's calls know a table.
std::string TablePath(uint64_t number);

}  // namespace harbor
