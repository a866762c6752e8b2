#pragma once

#include <rocksdb/options.h>

#include "state/engine.h"

namespace harbor {

// An experiment: writes go through RocksDB's own memtable. It lacks the expiry filter.
Task<std::unique_ptr<Engine>> OpenMemtableEngine(rocksdb::Options options, FileStore& files,
                                                 bool sort_batches);

}  // namespace harbor
