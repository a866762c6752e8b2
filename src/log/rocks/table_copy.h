#pragma once

#include <rocksdb/file_system.h>

#include <map>

#include "core/base/types.h"

namespace harbor {

// A table's bytes in memory, by offset. One growing string would need three times their size.
using TableCopy = std::map<uint64_t, Bytes>;

// Writes `table`, and the same bytes to `copy`.
std::unique_ptr<rocksdb::FSWritableFile> NewCopyingWriter(
    std::unique_ptr<rocksdb::FSWritableFile> table, std::shared_ptr<TableCopy> copy);

// Its reads never fail.
std::unique_ptr<rocksdb::FSRandomAccessFile> NewCopyReader(std::shared_ptr<const TableCopy> copy);

}  // namespace harbor
