#pragma once

#include <rocksdb/sst_file_writer.h>

#include <future>

#include "log/rocks/file_bridge.h"
#include "log/state/row_layer.h"

namespace harbor {

// Shared by a node's logs, since RocksDB and the store each hold several copies of what they write.
struct FlushGates {
  ThreadCredit large_flushes{2 * kMaxValueBytes};
  ThreadCredit lone_tables{2 * kMaxValueBytes};
};

// Writes the rows of one flush, in order, to one incoming table or to several that do not overlap.
class FlushWriter {
 public:
  FlushWriter(rocksdb::Options options, const FileBridge& bridge, ThreadCredit& lone_tables);

  // A row with no value is a delete.
  rocksdb::Status Add(BytesView key, RowLayer::Value value);
  // Gives the row a table of its own, on another thread. Its bytes must outlast this writer.
  rocksdb::Status AddAlone(BytesView key, BytesView value);
  // Hides the rows of older tables, but not those of this one. Not for use after AddAlone.
  rocksdb::Status DeletePrefix(BytesView prefix);
  rocksdb::Status Finish();

  const std::vector<std::string>& paths() const { return paths_; }
  // About the size of all its tables, once they are finished.
  uint64_t bytes() const { return bytes_; }

 private:
  std::string NextPath();
  rocksdb::Status EndTable();
  rocksdb::Status WriteAlone(const std::string& path, BytesView key, BytesView value) const;

  const rocksdb::Options options_;
  const FileBridge& bridge_;
  ThreadCredit& lone_tables_;
  std::vector<std::string> paths_;
  uint64_t bytes_ = 0;
  std::unique_ptr<rocksdb::SstFileWriter> table_;
  std::vector<std::future<rocksdb::Status>> lone_;
};

}  // namespace harbor
