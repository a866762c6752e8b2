#include "storage/blocks/local_cache.h"

#include <algorithm>
#include <cstring>

#include "core/base/checksum.h"
#include "core/base/error.h"
#include "core/cipher/keyring.h"

namespace harbor {
namespace {

// A page is its payload and then a checksum. Small ones spare a read the bytes around its own.
constexpr size_t kPageBytes = kKiB;
constexpr size_t kPagePayload = kPageBytes - sizeof(uint32_t);
constexpr size_t kPagesAtOnce = 512;

uint64_t PagesFor(uint64_t size) { return (size + kPagePayload - 1) / kPagePayload; }
std::string PathOf(const std::string& name) { return kCacheFolder + "/" + name; }

uint32_t Checksum(uint32_t seed, uint64_t page, const char* payload) {
  return Crc32c({payload, kPagePayload}, static_cast<uint32_t>(Mix(Mix(seed) + page)));
}

Bytes ToPages(uint32_t seed, uint64_t first_page, BytesView payload) {
  Bytes pages(PagesFor(payload.size()) * kPageBytes, '\0');
  for (size_t i = 0; i * kPageBytes < pages.size(); ++i) {
    char* page = &pages[i * kPageBytes];
    payload.copy(page, kPagePayload, i * kPagePayload);
    const uint32_t checksum = Checksum(seed, first_page + i, page);
    std::memcpy(page + kPagePayload, &checksum, sizeof checksum);
  }
  return pages;
}

// As LocalCache::Read, but throws if the file is of no use.
bool ReadPages(File& file, uint32_t seed, uint64_t offset, std::span<char> out, bool may_wait) {
  Bytes pages;
  while (!out.empty()) {
    const uint64_t first = offset / kPagePayload;
    const size_t count = std::min(PagesFor(offset + out.size()) - first, kPagesAtOnce);
    if (may_wait) {
      pages = file.Read(first * kPageBytes, count * kPageBytes);
      if (pages.size() < count * kPageBytes) Fail(Fault::kCorrupt, "the file is too short");
    } else {
      pages.resize(count * kPageBytes);
      if (!file.ReadCached(pages, first * kPageBytes)) return false;
    }
    for (size_t i = 0; i < count; ++i) {
      const char* page = &pages[i * kPageBytes];
      const uint32_t checksum = Checksum(seed, first + i, page);
      if (std::memcmp(page + kPagePayload, &checksum, sizeof checksum) != 0) {
        Fail(Fault::kCorrupt, "a page is damaged");
      }
      const size_t taken =
          BytesView(page, kPagePayload).copy(out.data(), out.size(), offset % kPagePayload);
      offset += taken;
      out = out.subspan(taken);
    }
  }
  return true;
}

// How a name is stored. Each key has files of its own.
struct Stored {
  std::string name;
  std::shared_ptr<const OffsetCipher> cipher;
};

// Empty if that key is not at hand.
std::optional<Stored> StoredAs(const Keyring* keys, const std::string& name, KeyId id) {
  std::optional<CipherKey> key;
  if (keys != nullptr) key = id == KeyId{} ? keys->Newest() : keys->Find(id);
  if (!key) return id == KeyId{} ? std::optional(Stored{name}) : std::nullopt;
  return Stored{fmt::format("{}.{}", name, KeyName(key->id())),
                std::make_shared<OffsetCipher>(*key, "cache", name)};
}

template <class Work>
bool Succeeds(Work work) {
  try {
    work();
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

LocalCache::Item::Item(std::string name, uint64_t stored_bytes)
    : name_(std::move(name)), seed_(Crc32c(name_)), stored_bytes_(stored_bytes) {}

LocalCache::Held LocalCache::Find(const std::string& name, uint64_t size, Worth worth, KeyId key) {
  std::optional<Stored> stored = StoredAs(keys_.get(), name, key);
  if (!stored) return nullptr;
  std::unique_lock lock(mutex_);
  const auto found = items_.find(stored->name);
  if (found == items_.end() || !found->second->whole_) return nullptr;
  Held item = found->second;
  if (stored->cipher && !item->cipher_) item->cipher_ = std::move(stored->cipher);
  item->worth_ = worth;
  item->unheld_since_.reset();
  lock.unlock();
  if (item->stored_bytes_ == PagesFor(size) * kPageBytes) return item;
  Drop(item);  // A crash cut it short.
  return nullptr;
}

LocalCache::Held LocalCache::Add(const std::string& name, uint64_t size, Worth worth,
                                 const Source& source, KeyId key) {
  std::optional<Stored> stored = StoredAs(keys_.get(), name, key);
  if (!stored) return nullptr;
  auto item = std::make_shared<Item>(stored->name, PagesFor(size) * kPageBytes);
  item->cipher_ = std::move(stored->cipher);
  item->worth_ = worth;
  std::unique_lock lock(mutex_);
  if (items_.contains(stored->name) || item->stored_bytes_ > limit_) return nullptr;
  const std::vector<Held> displaced = MakeRoom(item->stored_bytes_, worth);
  const bool fits = bytes_ + item->stored_bytes_ <= limit_;
  if (fits) {
    items_[stored->name] = item;
    bytes_ += item->stored_bytes_;
  }
  lock.unlock();
  RemoveFiles(displaced);
  if (!fits) return nullptr;

  try {
    if (Write(item, size, source)) {
      lock.lock();
      item->whole_ = true;
      return item;
    }
  } catch (const Error&) {
    Drop(item);
    throw;
  }
  Drop(item);
  return nullptr;
}

bool LocalCache::Write(const Held& item, uint64_t size, const Source& source) {
  std::shared_ptr<File> file;
  has_folder_ = Succeeds([&] {
    if (!has_folder_) disk_->MakeFolder(kCacheFolder);
    file = disk_->Open(PathOf(item->name_), true);
  });
  if (!file) return false;
  for (uint64_t page = 0; page < PagesFor(size); page += kPagesAtOnce) {
    const uint64_t offset = page * kPagePayload;
    const size_t wanted = std::min(size - offset, kPagesAtOnce * kPagePayload);
    Bytes payload = source(offset, wanted);
    HARBOR_CHECK(payload.size() == wanted);  // Else padding would get checksums, and pass for data.
    if (item->cipher_) item->cipher_->Apply(offset, payload);
    const Bytes pages = ToPages(item->seed_, page, payload);
    if (!Succeeds([&] { file->Write(page * kPageBytes, pages); })) return false;
  }
  return true;
}

void LocalCache::Drop(const Held& item) {
  std::unique_lock lock(mutex_);
  if (item->dropped_) return;
  const Held forgotten = Forget(item);
  lock.unlock();
  RemoveFiles({&forgotten, 1});
}

bool LocalCache::Read(const Held& item, uint64_t offset, std::span<char> out, bool may_wait) {
  try {
    const std::shared_ptr<File> file = FileOf(item);
    if (!file || !ReadPages(*file, item->seed_, offset, out, may_wait)) return false;
    if (item->cipher_) item->cipher_->Apply(offset, out);
    return true;
  } catch (const Error&) {
    Drop(item);
    return false;
  }
}

bool LocalCache::IsInMemory(const Held& item, uint64_t offset, size_t size) {
  const uint64_t first = offset / kPagePayload;
  const std::lock_guard lock(mutex_);
  return item->file_ && item->file_->IsInMemory(first * kPageBytes,
                                                (PagesFor(offset + size) - first) * kPageBytes);
}

std::shared_ptr<File> LocalCache::FileOf(const Held& item) {
  std::shared_ptr<File> to_close;
  std::unique_lock lock(mutex_);
  if (item->dropped_) return nullptr;
  if (item->file_) return item->file_;
  lock.unlock();
  std::shared_ptr<File> file = disk_->OpenToRead(PathOf(item->name_));
  file->IsInMemory(0, 0);  // Only the first such call may block.
  lock.lock();
  if (item->dropped_ || item->file_) return file;
  item->file_ = file;
  opened_.push_back(item);
  if (opened_.size() > kMaxOpenFiles) {
    if (const Held oldest = opened_.front().lock()) to_close = std::move(oldest->file_);
    opened_.pop_front();
  }
  return file;
}

uint64_t LocalCache::Tidy(uint64_t limit, Instant now) {
  std::call_once(listed_, &LocalCache::ListFiles, this);
  std::unique_lock lock(mutex_);
  limit_ = limit;
  std::vector<Held> gone = MakeRoom(0, std::nullopt);
  for (auto next = items_.begin(); next != items_.end();) {
    const Held& item = (next++)->second;
    if (item.use_count() > 1) continue;
    if (!item->unheld_since_) item->unheld_since_ = now;
    if (now - *item->unheld_since_ >= kKeepUnheld) gone.push_back(Forget(item));
  }
  const uint64_t left = bytes_;
  lock.unlock();
  RemoveFiles(gone);
  return left;
}

void LocalCache::ListFiles() {
  std::vector<Disk::Listed> files;
  has_folder_ = Succeeds([&] { files = disk_->List(kCacheFolder); });
  const std::lock_guard lock(mutex_);
  for (const auto& [name, size] : files) {
    (items_[name] = std::make_shared<Item>(name, size))->whole_ = true;
    bytes_ += size;
  }
}

// Unheld items go first, and then by their worth. Among equals the largest go, since their bytes
// are each read least.
std::vector<LocalCache::Held> LocalCache::MakeRoom(uint64_t bytes,
                                                   std::optional<Worth> spare_from) {
  if (bytes_ + bytes <= limit_) return {};
  std::vector<std::tuple<bool, Worth, uint64_t, Held>> ranked;
  for (const auto& [name, item] : items_) {
    const bool held = item.use_count() > 1;
    if (!item->whole_ || (held && spare_from && item->worth_ >= *spare_from)) continue;
    ranked.emplace_back(held, item->worth_, UINT64_MAX - item->stored_bytes_, item);
  }
  std::ranges::sort(ranked);
  std::vector<Held> gone;
  for (size_t i = 0; i < ranked.size() && bytes_ + bytes > limit_; ++i) {
    gone.push_back(Forget(std::get<Held>(ranked[i])));
  }
  return gone;
}

LocalCache::Held LocalCache::Forget(Held item) {
  HARBOR_CHECK(!item->dropped_);  // Its name may be another item's by now.
  item->dropped_ = true;
  bytes_ -= item->stored_bytes_;
  items_.erase(item->name_);
  return item;
}

void LocalCache::RemoveFiles(std::span<const Held> items) {
  for (const Held& item : items) {
    // Closing a removed file frees its space, which may take long.
    std::unique_lock lock(mutex_);
    const std::shared_ptr<File> to_close = std::move(item->file_);
    lock.unlock();
    Succeeds([&] { disk_->Remove(PathOf(item->name_)); });
  }
}

}  // namespace harbor
