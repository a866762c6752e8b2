#include "log/rocks/row_kinds.h"

#include "log/state/rows.h"

namespace harbor {
namespace {

// The first bytes of a table's keys. Earlier releases' tables lack it, and may hold any kind.
const std::string kProperty = "harbor.kinds";

class KindLister final : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return "KindLister"; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice&, rocksdb::EntryType,
                             rocksdb::SequenceNumber, uint64_t) override {
    if (!key.empty() && kinds_.rfind(key[0]) == Bytes::npos) kinds_ += key[0];
    return {};
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    (*properties)[kProperty] = kinds_;
    return {};
  }

  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  Bytes kinds_;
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

void SkipTablesOfOtherKinds(BytesView from, BytesView to, rocksdb::ReadOptions& options) {
  if (from.empty() || to.empty() || to > PrefixEnd(from.substr(0, 1))) return;
  options.table_filter = [kind = from.front()](const rocksdb::TableProperties& table) {
    const auto kinds = table.user_collected_properties.find(kProperty);
    return kinds == table.user_collected_properties.end() ||
           kinds->second.find(kind) != Bytes::npos;
  };
}

}  // namespace harbor
