#pragma once

// Where a log's entries and its engine's files lie.

#include <map>

#include "core/cipher/key_id.h"
#include "log/state/engine.h"
#include "storage/stream/extent_table.h"

namespace harbor {

// The entries in one log extent.
struct Segment {
  CopyId extent;
  Position first = 0;
  Position last = 0;  // first - 1 while it has none.
  WallMs first_time_ms = 0;
  WallMs last_time_ms = 0;

  bool empty() const { return last < first; }
  HARBOR_FIELDS(extent, first, last, first_time_ms, last_time_ms);
};

// One of the engine's files: either small, and held here, or a table, held in extents.
struct StoredFile {
  Bytes small;
  std::vector<CopyId> extents;
  uint64_t size = 0;
  Added<TableKey> key;  // Of a table that is encrypted.
  HARBOR_FIELDS(small, extents, size, key);
};

using StoredFiles = std::map<std::string, StoredFile>;
using FileDifferences = std::map<std::string, std::optional<StoredFile>>;

// The engine's files at one moment. They hold the state at some position from `low` to `high`, so
// with the log from `low` they give the state at any position from `high` on.
struct Checkpoint {
  Position low = 0;
  Applied high;
  WallMs taken_ms = 0;
  // The files that differ in the next checkpoint, or in the present, as they were in this one.
  // Empty for one that did not exist.
  FileDifferences differences;
  HARBOR_FIELDS(low, high, taken_ms, differences);
};

}  // namespace harbor
