#include "storage/blocks/copy_tails.h"

namespace harbor {
namespace {

constexpr int kMostIdleRounds = 2;

class FileWithTail final : public ReadOnlyFile {
 public:
  FileWithTail(std::shared_ptr<File> file, CopyTail tail)
      : file_(std::move(file)), tail_(std::move(tail)) {}

  void ReadOnto(Bytes& out, uint64_t offset, size_t size) override {
    const size_t start = out.size();
    file_->ReadOnto(out, offset, size);
    const size_t read = out.size() - start;
    const uint64_t next = offset + read;
    if (next < tail_.offset || next >= tail_.end() || file_->Size() < tail_.offset) return;
    out.append(tail_.bytes, next - tail_.offset, size - read);
  }
  void Uncache() override { file_->Uncache(); }
  uint64_t Size() override {
    const uint64_t size = file_->Size();
    return size < tail_.offset ? size : std::max(size, tail_.end());
  }

 private:
  const std::shared_ptr<File> file_;
  const CopyTail tail_;
};

}  // namespace

void CopyTails::Begin(const CopyId& copy, uint64_t length) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[copy];
  HARBOR_CHECK(entry.tail.bytes.empty() || entry.tail.end() <= length);
  entry = {.tail = {.offset = length}};
}

bool CopyTails::Extend(const CopyId& copy, uint64_t offset, BytesView bytes) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(copy);
  if (found == entries_.end()) return false;
  Entry& entry = found->second;
  if (entry.failed || entry.tail.end() != offset) return false;
  entry.tail.bytes += bytes;
  entry.idle_rounds = 0;
  return true;
}

std::optional<CopyTail> CopyTails::Of(const CopyId& copy) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(copy);
  if (found == entries_.end() || found->second.tail.bytes.empty()) return std::nullopt;
  return found->second.tail;
}

bool CopyTails::Has(const CopyId& copy) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(copy);
  return found != entries_.end() && !found->second.tail.bytes.empty();
}

std::map<CopyId, std::pair<uint64_t, uint64_t>> CopyTails::Spans() const {
  const std::lock_guard lock(mutex_);
  std::map<CopyId, std::pair<uint64_t, uint64_t>> spans;
  for (const auto& [copy, entry] : entries_) {
    if (!entry.tail.bytes.empty()) spans[copy] = {entry.tail.offset, entry.tail.end()};
  }
  return spans;
}

void CopyTails::NoteWritten(const CopyId& copy, uint64_t length) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(copy);
  if (found == entries_.end() || length <= found->second.tail.offset) return;
  CopyTail& tail = found->second.tail;
  HARBOR_CHECK(length <= tail.end());
  tail = {length, tail.bytes.substr(length - tail.offset)};
}

void CopyTails::NoteFailure(const CopyId& copy) {
  const std::lock_guard lock(mutex_);
  if (const auto found = entries_.find(copy); found != entries_.end()) found->second.failed = true;
}

void CopyTails::Forget(const CopyId& copy) {
  const std::lock_guard lock(mutex_);
  entries_.erase(copy);
}

void CopyTails::ForgetIdle() {
  const std::lock_guard lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    Entry& entry = next->second;
    const bool idle = entry.tail.bytes.empty() && ++entry.idle_rounds > kMostIdleRounds;
    next = idle ? entries_.erase(next) : std::next(next);
  }
}

std::shared_ptr<File> WithTail(std::shared_ptr<File> file, CopyTail tail) {
  return std::make_shared<FileWithTail>(std::move(file), std::move(tail));
}

}  // namespace harbor
