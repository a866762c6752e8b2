#pragma once

#include <rocksdb/db.h>
#include <rocksdb/sst_partitioner.h>

#include <atomic>

#include "base/types.h"

namespace harbor {

// Has compactions give each very large row a table of its own. Such a table overlaps few others, so
// it goes down a level by a change to the manifest, or replaces one table. Sharing a table, the row
// would be rewritten about ten times in each level.
class LoneRows final : public rocksdb::SstPartitionerFactory {
 public:
  static constexpr size_t kLeastRowBytes = 8 * kMiB;
  // Each table adds to a takeover, so a log that has this many packs its rows as usual.
  static constexpr uint64_t kMaxTables = 16384;

  // RocksDB shows a partitioner only keys. So the compaction filter calls this for each row, on the
  // compaction's own thread, just before the row is written.
  static void NoteRow(BytesView key, size_t value_bytes);

  void NoteTables(uint64_t tables) { has_room_ = tables < kMaxTables; }

  // Whether a flush should give this row a table of its own too. That pays unless a table of many
  // rows spans its key in the last level. A new key then goes straight there, and is never
  // compacted.
  bool FitsAlone(rocksdb::DB& db, BytesView key, size_t value_bytes) const;

  const char* Name() const override { return "LoneRows"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context&) const override;

 private:
  std::atomic<bool> has_room_ = false;
};

}  // namespace harbor
