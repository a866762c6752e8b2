#include "log/rocks/flush_writer.h"

#include "log/rocks/store_file_system.h"
#include "log/rocks/thread_role.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

using rocksdb::Status;

std::unique_ptr<rocksdb::SstFileWriter> NewTable(const rocksdb::Options& options) {
  return std::make_unique<rocksdb::SstFileWriter>(rocksdb::EnvOptions(), options, nullptr,
                                                  /*invalidate_page_cache=*/false);
}

}  // namespace

FlushWriter::FlushWriter(rocksdb::Options options, const FileBridge& bridge,
                         ThreadCredit& lone_tables)
    : options_(std::move(options)), bridge_(bridge), lone_tables_(lone_tables) {}

std::string FlushWriter::NextPath() { return paths_.emplace_back(IncomingTable(paths_.size())); }

Status FlushWriter::Add(BytesView key, RowLayer::Value value) {
  if (!table_) {
    table_ = NewTable(options_);
    if (Status opened = table_->Open(NextPath()); !opened.ok()) return opened;
  }
  return value ? table_->Put(key, *value) : table_->Delete(key);
}

Status FlushWriter::AddAlone(BytesView key, BytesView value) {
  bytes_ += value.size();
  lone_.push_back(
      std::async(std::launch::async, &FlushWriter::WriteAlone, this, NextPath(), key, value));
  return EndTable();
}

Status FlushWriter::WriteAlone(const std::string& path, BytesView key, BytesView value) const {
  const ScopedRole role(ThreadRole::kFlusher);
  const auto loan = bridge_.Borrow(lone_tables_, value.size());
  const auto table = NewTable(options_);
  Status status = table->Open(path);
  if (status.ok()) status = table->Put(key, value);
  return status.ok() ? table->Finish() : status;
}

Status FlushWriter::DeletePrefix(BytesView prefix) {
  HARBOR_CHECK(table_ && lone_.empty());
  return table_->DeleteRange(prefix, PrefixEnd(prefix));
}

Status FlushWriter::EndTable() {
  if (!table_) return Status::OK();
  rocksdb::ExternalSstFileInfo finished;
  const Status status = std::exchange(table_, nullptr)->Finish(&finished);
  bytes_ += finished.file_size;
  return status;
}

Status FlushWriter::Finish() {
  Status status = EndTable();
  for (std::future<Status>& lone : lone_) {
    if (status.ok()) status = lone.get();
  }
  return status;
}

}  // namespace harbor
