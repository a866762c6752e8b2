#include "log/rocks/row_kinds.h"

#include "log/state/rows.h"

namespace harbor {
namespace {

// The first bytes of a table's keys. Earlier releases' tables lack it, and may hold any kind.
const std::string kProperty = "harbor.kinds";

std::string CountProperty(RowKind kind) { return std::string("harbor.rows.") + Raw(kind); }

class KindLister final : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return "KindLister"; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice&,
                             rocksdb::EntryType type, rocksdb::SequenceNumber, uint64_t) override {
    if (key.empty()) return {};
    if (kinds_.rfind(key[0]) == Bytes::npos) kinds_ += key[0];
    const int change = type == rocksdb::kEntryPut ? 1 : -1;
    if (key[0] == Raw(RowKind::kString)) strings_ += change;
    if (key[0] == Raw(RowKind::kHash)) headers_ += change;
    return {};
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    (*properties)[kProperty] = kinds_;
    (*properties)[CountProperty(RowKind::kString)] = std::to_string(strings_);
    (*properties)[CountProperty(RowKind::kHash)] = std::to_string(headers_);
    return {};
  }

  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  Bytes kinds_;
  int64_t strings_ = 0;
  int64_t headers_ = 0;
};

class KindListers final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return "KindLister"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new KindLister;
  }
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewKindLister() {
  return std::make_shared<KindListers>();
}

uint64_t EstimateRowsIn(const rocksdb::TablePropertiesCollection& tables, RowKind kind) {
  int64_t rows = 0;
  for (const auto& [path, table] : tables) {
    const auto count = table->user_collected_properties.find(CountProperty(kind));
    if (count != table->user_collected_properties.end()) {
      rows += std::stoll(count->second);
    } else if (kind == RowKind::kString) {
      // An earlier release's table counts only all of its rows.
      rows += static_cast<int64_t>(table->num_entries - 2 * table->num_deletions);
    }
  }
  return std::max<int64_t>(rows, 0);
}

void SkipTablesOfOtherKinds(BytesView from, BytesView to, rocksdb::ReadOptions& options) {
  if (from.empty() || to.empty() || to > PrefixEnd(from.substr(0, 1))) return;
  options.table_filter = [kind = from.front()](const rocksdb::TableProperties& table) {
    const auto kinds = table.user_collected_properties.find(kProperty);
    return kinds == table.user_collected_properties.end() ||
           kinds->second.find(kind) != Bytes::npos;
  };
}

}  // namespace harbor
