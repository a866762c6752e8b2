#include "front/rdb/file_writer.h"

#include <fcntl.h>
#include <unistd.h>

namespace harbor::rdb {
namespace {

constexpr uint8_t kExpiry = 0xfc;
constexpr uint8_t kDatabase = 0xfe;
constexpr uint8_t kEndOfFile = 0xff;

// An expiry stands before its key, but only the last part tells whether there is one. These bytes
// keep its place, and only choose database 0 three times.
constexpr BytesView kRoomForExpiry("\xfe\x40\0\xfe\x40\0\xfe\x40\0", 1 + sizeof(WallMs));

Bytes ExpiryOf(const KeyPart& last) {
  Bytes out;
  if (last.expires_ms == 0) return out;
  AppendLittle(out, kExpiry);
  AppendLittle(out, last.expires_ms);
  return out;
}

}  // namespace

FileWriter::FileWriter(std::filesystem::path path, ListpackForm form)
    : path_(std::move(path)), form_(form), unfinished_path_(path_.string() + ".unfinished-XXXXXX") {
  if (path_.empty() || access(path_.c_str(), F_OK) == 0) {
    Fail(Fault::kInvalid, "{:?} must name a new file", path_.string());
  }
  descriptor_ = mkostemp(unfinished_path_.data(), O_CLOEXEC);
  Require(descriptor_ >= 0);
  buffer_ = fmt::format("REDIS{:04}", kRdbNumber);
  AppendLittle(buffer_, kDatabase);
  AppendNumber(buffer_, 0);
}

FileWriter::~FileWriter() {
  close(descriptor_);
  if (!unfinished_path_.empty()) unlink(unfinished_path_.c_str());
}

void FileWriter::Add(const KeyPart& part) {
  HARBOR_CHECK(part.first != value_.has_value());
  if (part.type == KeyType::kNone) return;
  if (!value_) {
    value_.emplace(form_);
    key_start_ = size();
    buffer_ += part.last ? ExpiryOf(part) : Bytes(kRoomForExpiry);
    buffer_ += CodeOf(part.type);
    AppendString(buffer_, part.key);
    value_start_ = size();
  }
  try {
    value_->Append(buffer_, part);
  } catch (const Error& error) {
    Fail(error.fault(), "key {:?}: {}", part.key, error.what());
  }
  if (!part.first || buffer_.size() >= kMiB) Flush();
  if (!part.last) return;
  if (!part.first) {
    WriteAt(key_start_, ExpiryOf(part));
    WriteAt(value_start_, value_->FinalCount());
  }
  value_.reset();
  ++keys_;
}

// Some bytes were filled in late, so the checksum comes from reading the file back.
void FileWriter::Finish() {
  HARBOR_CHECK(!value_);
  AppendLittle(buffer_, kEndOfFile);
  Flush();
  uint64_t checksum = 0;
  Bytes block(kMiB, '\0');
  for (uint64_t offset = 0; offset < written_;) {
    const ssize_t count = pread(descriptor_, block.data(), block.size(), offset);
    Require(count > 0);
    checksum = Checksum(BytesView(block).substr(0, count), checksum);
    offset += count;
  }
  AppendLittle(buffer_, checksum);
  Flush();
  Require(fsync(descriptor_) == 0);
  TakeName();
  close(descriptor_);
  descriptor_ = open(std::filesystem::absolute(path_).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  Require(descriptor_ >= 0 && fsync(descriptor_) == 0);
}

// The name is claimed first, since a rename that refuses to replace does not work on NFS.
void FileWriter::TakeName() {
  const std::string whole = std::exchange(unfinished_path_, "");
  const int claim = open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (claim < 0 || close(claim) != 0 || rename(whole.c_str(), path_.c_str()) != 0) {
    Fail(Fault::kIo, "cannot write {}: {}; the whole export is in {}", path_.string(),
         std::strerror(errno), whole);
  }
}

void FileWriter::Flush() {
  WriteAt(written_, buffer_);
  written_ += buffer_.size();
  buffer_.clear();
}

void FileWriter::WriteAt(uint64_t offset, BytesView bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    Require(count > 0);
    bytes.remove_prefix(count);
    offset += count;
  }
}

void FileWriter::Require(bool succeeded) const {
  if (!succeeded) Fail(Fault::kIo, "cannot write {}: {}", path_.string(), std::strerror(errno));
}

}  // namespace harbor::rdb
