#pragma once

#include <filesystem>

#include "front/rdb/value_writer.h"

namespace harbor::rdb {

// Writes an RDB file that only its owner can read. The file has its name only once it is whole and
// synced. Calls throw kIo.
class FileWriter {
 public:
  // Throws kInvalid if the name is taken.
  FileWriter(std::filesystem::path path, ListpackForm form);
  FileWriter(const FileWriter&) = delete;
  ~FileWriter();

  // A key's parts come together, and in order.
  void Add(const KeyPart& part);
  // If the name was taken meanwhile, it keeps the file under another, which its error gives.
  void Finish();

  bool is_within_key() const { return value_.has_value(); }
  uint64_t keys() const { return keys_; }
  uint64_t size() const { return written_ + buffer_.size(); }

 private:
  void TakeName();
  void Flush();
  void WriteAt(uint64_t offset, BytesView bytes) const;
  void Require(bool succeeded) const;

  const std::filesystem::path path_;
  const ListpackForm form_;
  std::string unfinished_path_;
  int descriptor_ = -1;
  uint64_t written_ = 0;
  Bytes buffer_;
  uint64_t keys_ = 0;
  std::optional<ValueWriter> value_;  // Between a key's parts.
  uint64_t key_start_ = 0;
  uint64_t value_start_ = 0;
};

}  // namespace harbor::rdb
