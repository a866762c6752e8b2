#include "storage/blocks/ballast.h"

#include "core/runtime/future.h"

namespace harbor {
namespace {

constexpr const char* kPath = "reserve";
constexpr uint64_t kBlockBytes = 4 * kKiB;
// A file system needs room for its own records too. Each try allows four times as much.
constexpr uint64_t kLeastSlack = 4 * kKiB;
constexpr uint64_t kMostSlack = 4 * kMiB;
// By then a program that stops at its first error has done so.
constexpr int kMeasuresBeforeSharing = 3;

uint64_t InBlocks(uint64_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes; }
uint64_t Beyond(uint64_t bytes, uint64_t limit) { return bytes - std::min(bytes, limit); }

std::optional<uint64_t> SizeOf(Disk& disk, const std::string& path) try {
  return disk.OpenToRead(path)->Size();
} catch (const Error& error) {
  if (error.fault() != Fault::kNotFound) throw;
  return std::nullopt;
}

}  // namespace

class Ballast::BorrowingFile final : public File {
 public:
  BorrowingFile(std::shared_ptr<Ballast> ballast, std::shared_ptr<File> file)
      : ballast_(std::move(ballast)), file_(std::move(file)) {}

  void ReadOnto(Bytes& out, uint64_t offset, size_t size) override {
    file_->ReadOnto(out, offset, size);
  }
  bool ReadCached(std::span<char> out, uint64_t offset) override {
    return file_->ReadCached(out, offset);
  }
  void Uncache() override { file_->Uncache(); }
  uint64_t Size() override { return file_->Size(); }
  void Sync() override { file_->Sync(); }

  void Write(uint64_t offset, BytesView bytes) override {
    // Some file systems report a lack of room only at the sync, which cannot be repeated.
    if (ballast_->may_run_short_ && ballast_->wanted_ > 0) {
      ballast_->LendIfShort(Beyond(InBlocks(offset + bytes.size()), InBlocks(file_->Size())));
    }
    ballast_->WithRoom(bytes.size(), [&] { file_->Write(offset, bytes); });
  }

 private:
  const std::shared_ptr<Ballast> ballast_;
  const std::shared_ptr<File> file_;
};

std::shared_ptr<File> Ballast::Open(const std::string& path, bool create) {
  std::shared_ptr<File> file;
  WithRoom(0, [&] { file = disk_->Open(path, create); });
  return std::make_shared<BorrowingFile>(shared_from_this(), std::move(file));
}

void Ballast::Rename(const std::string& from, const std::string& to) {
  WithRoom(0, [&] { disk_->Rename(from, to); });
}

void Ballast::MakeFolder(const std::string& path) {
  WithRoom(0, [&] { disk_->MakeFolder(path); });
}

void Ballast::Remove(const std::string& path) {
  const uint64_t bytes = held_ < wanted_ ? InBlocks(SizeOf(*disk_, path).value_or(0)) : 0;
  if (bytes == 0) return WithRoom(0, [&] { disk_->Remove(path); });
  TakeBack();  // For the file before it.
  const uint64_t free = disk_->FreeBytes();
  WithRoom(0, [&] { disk_->Remove(path); });
  const std::lock_guard lock(mutex_);
  const uint64_t repaid = std::min(owed_, bytes);
  owed_ -= repaid;
  free_before_ = free + repaid;
  freed_ += bytes - repaid;
}

uint64_t Ballast::FreeBytes() {
  const std::lock_guard lock(mutex_);
  const std::optional<uint64_t> size = SizeOf(*disk_, kPath);
  held_ = size.value_or(0);
  exists_ = size.has_value();
  return disk_->FreeBytes() + held_;
}

void Ballast::LendIfShort(uint64_t bytes) {
  if (bytes == 0) return;
  const uint64_t free = disk_->FreeBytes();
  if (free >= margin_ + bytes) return;
  const std::lock_guard lock(mutex_);
  owed_ += std::min(Beyond(bytes, held_), free);
  Resize(Beyond(held_, bytes));
}

void Ballast::WithRoom(uint64_t bytes, const std::function<void()>& change) {
  for (uint64_t slack = kLeastSlack;; slack *= 4) {
    try {
      change();
      if (slack > kLeastSlack) TakeBack();
      return;
    } catch (const Error& error) {
      if (error.fault() != Fault::kNoSpace) throw;
      if (held_ == 0 || slack > kMostSlack) {
        TakeBack();
        throw;
      }
    }
    const std::lock_guard lock(mutex_);
    const uint64_t before = held_;
    Resize(Beyond(before, InBlocks(bytes) + slack));
    freed_ += before - held_;
    free_before_ = 0;
  }
}

void Ballast::TakeBack() try {
  if (held_ >= wanted_) return;
  const std::lock_guard lock(mutex_);
  const uint64_t before = held_;
  const uint64_t lacking = Beyond(wanted_, before);
  const uint64_t free = disk_->FreeBytes();
  owed_ = std::min(owed_, Beyond(margin_, free));
  freed_ = std::min(freed_, lacking);
  const uint64_t own = std::min(freed_, Beyond(free, free_before_));
  Resize(before + std::min(lacking, std::max(own, Beyond(free, margin_))));
  freed_ = Beyond(freed_, held_ - before);
} catch (const Error&) {
  return;  // The next measure reports it.
}

void Ballast::Resize(uint64_t bytes) try {
  if (bytes == held_) return;
  disk_->Allocate(kPath, bytes);
  held_ = bytes;
} catch (const Error&) {
  return;  // The next measure finds the true size.
}

Task<> Ballast::Measure(DiskSpace& space) {
  const auto self = shared_from_this();
  const uint64_t free = co_await Blocking([self] { return self->FreeBytes(); });
  space.SetDeviceFree(free);
  const bool has_no_room = Beyond(free, held_) < space.reserve() / 64;
  measures_without_room_ = has_no_room ? measures_without_room_ + 1 : 0;
  may_run_short_ = free < 4 * space.reserve();
  margin_ = space.reserve();
  wanted_ = WantedBytes(space, free);
  if (wanted_ == held_) co_return;
  co_await Blocking([self] {
    self->TakeBack();
    const std::lock_guard lock(self->mutex_);
    self->Resize(std::min(self->held_.load(), self->wanted_.load()));
  });
}

uint64_t Ballast::WantedBytes(const DiskSpace& space, uint64_t free) const {
  const uint64_t reserve = space.reserve();
  uint64_t before = std::max(wanted_.load(), held_.load());
  if (!space.counted()) return before;
  const bool is_near_full = free < 2 * reserve;
  // With less data, no deletes could bring the reserve back.
  if (space.used() < reserve / 2 && !is_near_full) return 0;
  const uint64_t whole = InBlocks(reserve / 8 * 6);
  const uint64_t shared = InBlocks(reserve / 8 * 5);
  if (before == 0 && space.used() < reserve) return 0;
  // A restart forgets how much of the file was lent.
  if (exists_) before = std::max(before, shared);
  if (measures_without_room_ >= kMeasuresBeforeSharing) return std::min(before, shared);
  // Other nodes may share the disk, and need what is left.
  if (is_near_full) return std::min(before, whole);
  return before >= whole / 8 * 7 && before <= whole ? before : whole;
}

}  // namespace harbor
