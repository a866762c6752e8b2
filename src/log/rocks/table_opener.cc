#include "log/rocks/table_opener.h"

#include <rocksdb/cache.h>

#include "core/base/types.h"

namespace harbor {
namespace {

// The filters and indexes of so small a table come with the read that opens it.
constexpr uint64_t kMostPrefetchedBytes = kMiB;

rocksdb::BlockBasedTableOptions Unpinned(rocksdb::BlockBasedTableOptions options) {
  options.pin_top_level_index_and_filter = false;
  return options;
}

class TableOpener final : public rocksdb::TableFactory {
 public:
  explicit TableOpener(const rocksdb::BlockBasedTableOptions& options)
      : cache_(options.block_cache),
        most_pinned_(cache_->GetCapacity() / 8),
        pinning_(rocksdb::NewBlockBasedTableFactory(options)),
        unpinned_(rocksdb::NewBlockBasedTableFactory(Unpinned(options))) {}

  const char* Name() const override { return "TableOpener"; }
  const Customizable* Inner() const override { return pinning_.get(); }
  bool IsDeleteRangeSupported() const override { return true; }

  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& read,
                                 const rocksdb::TableReaderOptions& options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file,
                                 uint64_t size, std::unique_ptr<rocksdb::TableReader>* table,
                                 bool prefetch) const override {
    const TableFactory& factory = cache_->GetPinnedUsage() < most_pinned_ ? *pinning_ : *unpinned_;
    return factory.NewTableReader(read, options, std::move(file), size, table,
                                  prefetch && size <= kMostPrefetchedBytes);
  }

  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    return pinning_->NewTableBuilder(options, file);
  }

 private:
  const std::shared_ptr<rocksdb::Cache> cache_;
  const size_t most_pinned_;
  const std::unique_ptr<TableFactory> pinning_;
  const std::unique_ptr<TableFactory> unpinned_;
};

}  // namespace

std::shared_ptr<rocksdb::TableFactory> NewTableOpener(
    const rocksdb::BlockBasedTableOptions& options) {
  return std::make_shared<TableOpener>(options);
}

}  // namespace harbor
