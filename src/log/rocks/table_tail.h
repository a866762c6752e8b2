#pragma once

// A table's tail is all that follows its rows: filters, indexes, range deletes and properties.

#include "core/base/types.h"

namespace harbor {

// The version of RocksDB's tables that we write, and whose footer ParseTableEnd knows.
constexpr uint32_t kTableFormatVersion = 5;
// So many of a table's last bytes hold its properties and its footer.
constexpr size_t kTableEndBytes = 4 * kKiB;

struct TableEnd {
  // No two tables share it, since the properties hold their writer's random id. File names are
  // used again after going back, and in every log.
  std::string identity;
  uint64_t tail_offset = 0;
};

// From the last bytes of a table of `table_size`. Throws kCorrupt if they do not say.
TableEnd ParseTableEnd(BytesView end, uint64_t table_size);

}  // namespace harbor
