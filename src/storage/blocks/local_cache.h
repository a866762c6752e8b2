#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "core/cipher/key_id.h"
#include "core/runtime/disk.h"

namespace harbor {

class Keyring;
class OffsetCipher;

inline const std::string kCacheFolder = "cache";

// Files on a node's own disk that repeat bytes held in stripes, so any of them may be lost. Nothing
// is synced. Each page is checked against its file's name whenever it is read, and a file that
// fails is dropped. Thread-safe. Calls block, and never throw for the disk's errors.
class LocalCache {
 public:
  static constexpr size_t kMaxOpenFiles = 128;
  // A file that nobody holds is kept this long, for a log that is about to come, or to come back.
  static constexpr Duration kKeepUnheld = 10min;

  // What is worth less goes first when room is short.
  enum class Worth : uint8_t { kLow, kHigh };

  // One file. Holding it says that it is in use, but does not keep it from being dropped.
  class Item {
   public:
    Item(std::string name, uint64_t stored_bytes);
    bool dropped() const { return dropped_; }

   private:
    friend class LocalCache;

    const std::string name_;
    const uint32_t seed_;
    const uint64_t stored_bytes_;
    std::atomic<bool> dropped_ = false;
    // These are guarded by the cache's mutex.
    Worth worth_ = Worth::kLow;
    bool whole_ = false;
    std::shared_ptr<const OffsetCipher> cipher_;  // Set before anyone holds it, if it is encrypted.
    std::optional<Instant> unheld_since_;
    std::shared_ptr<File> file_;
  };
  using Held = std::shared_ptr<Item>;
  // Yields exactly these bytes of a new item, or throws.
  using Source = std::function<Bytes(uint64_t offset, size_t size)>;

  // It has no room, and knows no file, until the first Tidy.
  explicit LocalCache(std::shared_ptr<Disk> disk, std::shared_ptr<const Keyring> keys = nullptr)
      : disk_(std::move(disk)), keys_(std::move(keys)) {}

  // A name must always stand for the same bytes, in every cluster. Null if there is none.
  // `key` encrypts those bytes in their stripes. It does so here too, so that destroying it erases
  // both. Bytes that have none get the ring's newest.
  Held Find(const std::string& name, uint64_t size, Worth worth, KeyId key = {});
  // Null if there is no room, the disk fails, the name is taken, or the ring lacks the key. Throws
  // what `source` does.
  Held Add(const std::string& name, uint64_t size, Worth worth, const Source& source,
           KeyId key = {});
  void Drop(const Held& item);

  // False if the item is dropped, or if the read would have to wait for the disk and may not. In
  // that case the system has usually begun it.
  bool Read(const Held& item, uint64_t offset, std::span<char> out, bool may_wait);
  // Whether Read would find the file open and those bytes in memory. This never blocks.
  bool IsInMemory(const Held& item, uint64_t offset, size_t size);

  // Drops files until the rest take at most `limit`, and those long unheld. Yields the bytes left.
  uint64_t Tidy(uint64_t limit, Instant now);

 private:
  void ListFiles();
  bool Write(const Held& item, uint64_t size, const Source& source);
  std::shared_ptr<File> FileOf(const Held& item);
  // These need the mutex. They yield items that are dropped, and whose files must be removed.
  std::vector<Held> MakeRoom(uint64_t bytes, std::optional<Worth> spare_from);
  Held Forget(Held item);
  void RemoveFiles(std::span<const Held> items);

  const std::shared_ptr<Disk> disk_;
  const std::shared_ptr<const Keyring> keys_;
  std::once_flag listed_;
  std::atomic<bool> has_folder_ = false;

  std::mutex mutex_;
  std::map<std::string, Held> items_;
  std::deque<std::weak_ptr<Item>> opened_;  // Oldest first.
  uint64_t bytes_ = 0;
  uint64_t limit_ = 0;
};

}  // namespace harbor
