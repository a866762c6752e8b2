#include "log/rocks/table_copy.h"

#include "core/base/error.h"

namespace harbor {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

class CopyingWriter final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  CopyingWriter(std::unique_ptr<FSWritableFile> table, std::shared_ptr<TableCopy> copy)
      : FSWritableFileOwnerWrapper(std::move(table)), copy_(std::move(copy)) {}

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    (*copy_)[size_] = data.ToStringView();
    size_ += data.size();
    return target()->Append(data, options, debug);
  }
  IOStatus Append(const Slice& data, const IOOptions& options, const rocksdb::DataVerificationInfo&,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }

 private:
  const std::shared_ptr<TableCopy> copy_;
  uint64_t size_ = 0;
};

class CopyReader final : public rocksdb::FSRandomAccessFile {
 public:
  explicit CopyReader(std::shared_ptr<const TableCopy> copy) : copy_(std::move(copy)) {
    HARBOR_CHECK(copy_ != nullptr && copy_->contains(0));
  }

  IOStatus Read(uint64_t offset, size_t size, const IOOptions&, Slice* result, char* scratch,
                IODebugContext*) const override {
    size_t done = 0;
    auto piece = std::prev(copy_->upper_bound(offset));
    for (; piece != copy_->end() && done < size; ++piece) {
      const auto& [start, bytes] = *piece;
      const size_t skip = offset + done - start;
      if (skip < bytes.size()) done += bytes.copy(scratch + done, size - done, skip);
    }
    *result = Slice(scratch, done);
    return IOStatus::OK();
  }

 private:
  const std::shared_ptr<const TableCopy> copy_;
};

}  // namespace

std::unique_ptr<rocksdb::FSWritableFile> NewCopyingWriter(
    std::unique_ptr<rocksdb::FSWritableFile> table, std::shared_ptr<TableCopy> copy) {
  return std::make_unique<CopyingWriter>(std::move(table), std::move(copy));
}

std::unique_ptr<rocksdb::FSRandomAccessFile> NewCopyReader(std::shared_ptr<const TableCopy> copy) {
  return std::make_unique<CopyReader>(std::move(copy));
}

}  // namespace harbor
