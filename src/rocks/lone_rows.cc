#include "rocks/lone_rows.h"

#include <algorithm>

namespace harbor {
namespace {

// The keys of the last two large rows that this thread met. No row has an empty key.
thread_local Bytes latest_key;
thread_local Bytes earlier_key;

bool IsLarge(BytesView key) { return key == latest_key || key == earlier_key; }

class Partitioner final : public rocksdb::SstPartitioner {
 public:
  const char* Name() const override { return "LoneRows"; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    const BytesView before = request.prev_user_key->ToStringView();
    const BytesView after = request.current_user_key->ToStringView();
    // The versions of one row stay together.
    const bool cut = (IsLarge(before) || IsLarge(after)) && before != after;
    return cut ? rocksdb::kRequired : rocksdb::kNotRequired;
  }

  bool CanDoTrivialMove(const rocksdb::Slice&, const rocksdb::Slice&) override { return true; }
};

}  // namespace

void LoneRows::NoteRow(BytesView key, size_t value_bytes) {
  if (value_bytes < kLeastRowBytes) return;
  earlier_key.swap(latest_key);
  latest_key = key;
}

bool LoneRows::FitsAlone(rocksdb::DB& db, BytesView key, size_t value_bytes) const {
  if (value_bytes < kLeastRowBytes || !has_room_) return false;
  rocksdb::ColumnFamilyMetaData tree;
  db.GetColumnFamilyMetaData(&tree);
  return std::ranges::none_of(tree.levels.back().files, [key](const auto& table) {
    return table.smallestkey != table.largestkey && table.smallestkey <= key &&
           key <= table.largestkey;
  });
}

std::unique_ptr<rocksdb::SstPartitioner> LoneRows::CreatePartitioner(
    const rocksdb::SstPartitioner::Context&) const {
  return has_room_ ? std::make_unique<Partitioner>() : nullptr;
}

}  // namespace harbor
