#pragma once

#include <rocksdb/db.h>
#include <rocksdb/sst_partitioner.h>

#include <array>
#include <atomic>
#include <mutex>

#include "log/rocks/merge_plan.h"

namespace harbor {

// Decides where one table ends and the next begins.
//
// A merge ends its tables where tables of the run beneath begin, so that a later merge of both runs
// falls into slices that share no table.
//
// A very large row gets a table of its own, which overlaps few others and so joins few merges.
class TableCuts final : public rocksdb::SstPartitionerFactory {
 public:
  static constexpr size_t kLargeRowBytes = 8 * kMiB;
  // Each table adds to a takeover, so a log that has this many packs its large rows as usual.
  static constexpr uint64_t kMaxTables = 16384;

  // RocksDB shows a partitioner only keys. So the compaction filter calls this for each row, on the
  // compaction's own thread, just before the row is written.
  static void NoteRow(BytesView key, size_t value_bytes);

  void NoteTables(uint64_t tables) { has_room_ = tables < kMaxTables; }

  // Whether a flush should give this row a table of its own. That pays unless a table of many rows
  // spans its key in the last level. A new key then goes straight there.
  bool FitsAlone(rocksdb::DB& db, BytesView key, size_t value_bytes) const;

  // Call it before the merge starts.
  void Prepare(const Tree& tree, const Merge& merge);

  const char* Name() const override { return "TableCuts"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& context) const override;

 private:
  class Partitioner;
  struct Guide {
    std::vector<Bytes> starts_beneath;  // In order.
    uint64_t table_bytes = 0;
    bool at_every_start = false;
  };

  std::atomic<bool> has_room_ = false;
  mutable std::mutex mutex_;
  // By the level that is written, which no two merges share.
  std::array<std::shared_ptr<const Guide>, kLevels> guides_;
};

}  // namespace harbor
