#include "log/rocks/table_files.h"

#include "log/rocks/thread_role.h"
#include "log/state/large_rows.h"

namespace harbor {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

// A failed flush or compaction ends the engine, so their reads outlast a brief outage. They give up
// in the end, because a compaction holds a thread that the node's other logs need.
constexpr Duration kFirstRetry = 10ms;
constexpr Duration kLastRetry = 60s;
constexpr size_t kMaxPrefetchBytes = 2 * kMiB;

class TableReader final : public rocksdb::FSRandomAccessFile {
 public:
  TableReader(std::shared_ptr<FileBridge> bridge, std::shared_ptr<const LocalTable> table)
      : bridge_(std::move(bridge)), table_(std::move(table)) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions&, Slice* result, char* scratch,
                IODebugContext*) const override {
    *result = Slice(scratch, 0);
    if (offset >= table_->size() || size == 0) return IOStatus::OK();
    size = std::min(size, table_->size() - offset);
    IOStatus status = ReadUnlessGivenUp(scratch, offset, size);
    if (status.ok()) *result = Slice(scratch, size);
    if (!status.ok()) ++failed_table_reads;
    return status;
  }

  // Unless we take this on, opening a table reads up to 512 KiB of its end, rows and all.
  IOStatus Prefetch(uint64_t offset, size_t size, const IOOptions&, IODebugContext*) override {
    const bool has_tail = offset + size == table_->size() && table_->Has(table_->size() - 1, 1);
    return has_tail ? IOStatus::OK() : IOStatus::NotSupported();
  }

 private:
  // RocksDB's allocator cannot refuse a large block, but a read can. Half of it may be read-ahead.
  IOStatus ReadUnlessGivenUp(char* out, uint64_t offset, size_t size) const {
    if (!LargeRowTurn::GivesUpAt(size / 2)) {
      IOStatus status = ReadInto(out, offset, size);
      if (!status.ok() || !LargeRowTurn::GivesUpAt(GuessUnpackedBytes({out, size}))) return status;
    }
    return IOStatus::IOError("too large for a small read");
  }

  IOStatus ReadInto(char* out, uint64_t offset, size_t size) const {
    if (table_->Read(offset, {out, size}, /*may_wait=*/true)) return IOStatus::OK();
    if (thread_role == ThreadRole::kPrefetcher && size > kMaxPrefetchBytes) {
      return IOStatus::IOError("too large to prefetch");
    }
    return StatusOf([&] { ReadPatiently(offset, size).copy(out, size); });
  }

  Bytes ReadPatiently(uint64_t offset, size_t size) const {
    const Priority priority = PriorityOfThread(*bridge_);
    for (Duration pause = kFirstRetry;; pause *= 2) {
      try {
        return bridge_->Read({table_->name(), offset, size}, priority);
      } catch (const Error& error) {
        if (priority == Priority::kRead) throw;
        // RocksDB might overlook the error and go on, so nothing that it makes may be stored.
        if (pause > kLastRetry) bridge_->Break(error);
      }
      bridge_->Pause(pause);
    }
  }

  const std::shared_ptr<FileBridge> bridge_;
  const std::shared_ptr<const LocalTable> table_;
};

class TableWriter final : public rocksdb::FSWritableFile {
 public:
  TableWriter(std::shared_ptr<FileBridge> bridge, std::string name,
              std::function<void(uint64_t)> on_stored)
      : bridge_(std::move(bridge)),
        name_(std::move(name)),
        on_stored_(std::move(on_stored)),
        id_(bridge_->NewTable()) {}
  ~TableWriter() override {
    if (!stored_) bridge_->DropTable(id_);
  }

  using FSWritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions&, IODebugContext*) override {
    HARBOR_CHECK(!stored_);
    size_ += data.size();
    return StatusOf([&] {
      bridge_->Check();
      for (BytesView rest = data.ToStringView(); !rest.empty();) {
        const BytesView piece = rest.substr(0, bridge_->part_bytes() - part_.size());
        part_.reserve(bridge_->part_bytes());  // Pages that stay untouched cost nothing.
        part_.append(piece);
        rest.remove_prefix(piece.size());
        if (part_.size() == bridge_->part_bytes()) SendPart();
      }
    });
  }

  IOStatus Sync(const IOOptions&, IODebugContext*) override {
    if (stored_) return IOStatus::OK();
    return StatusOf([&] {
      RequireAllParts();
      if (!part_.empty()) SendPart();
      bridge_->FinishTable(id_, name_);
      stored_ = true;
      on_stored_(size_);
    });
  }

  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus Close(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return size_; }

 private:
  // In case RocksDB overlooks an error.
  void RequireAllParts() const {
    if (lacks_part_) Fail(Fault::kUnavailable, "a part of {} was not stored", name_);
  }

  void SendPart() {
    RequireAllParts();
    lacks_part_ = true;
    bridge_->AddToTable(id_, std::exchange(part_, {}), PriorityOfThread(*bridge_));
    lacks_part_ = false;
  }

  const std::shared_ptr<FileBridge> bridge_;
  const std::string name_;
  const std::function<void(uint64_t)> on_stored_;
  const FileBridge::TableId id_;
  Bytes part_;
  uint64_t size_ = 0;
  bool lacks_part_ = false;
  bool stored_ = false;
};

}  // namespace

Priority PriorityOfThread(const FileBridge& bridge) {
  // Those threads open tables side by side: at first for a takeover, and then for compactions.
  if (thread_role == ThreadRole::kUnnamed && bridge.opened()) return Priority::kCompaction;
  if (thread_role == ThreadRole::kCompactor) return Priority::kCompaction;
  return thread_role == ThreadRole::kFlusher ? Priority::kFlush : Priority::kRead;
}

std::unique_ptr<rocksdb::FSRandomAccessFile> NewTableReader(
    std::shared_ptr<FileBridge> bridge, std::shared_ptr<const LocalTable> table) {
  return std::make_unique<TableReader>(std::move(bridge), std::move(table));
}

std::unique_ptr<rocksdb::FSWritableFile> NewTableWriter(std::shared_ptr<FileBridge> bridge,
                                                        std::string name,
                                                        std::function<void(uint64_t)> on_stored) {
  return std::make_unique<TableWriter>(std::move(bridge), std::move(name), std::move(on_stored));
}

}  // namespace harbor
