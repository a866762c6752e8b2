#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/runtime/disk.h"
#include "testkit/world/sim_loop.h"

namespace harbor::sim {

// A machine's storage, which outlives its processes. It knows what is synced and what is not.
class Drive {
 public:
  // What a power loss does to each unsynced write, and to each unsynced change of a name.
  enum class Unsynced { kRandom, kLost, kKept };

  struct Image {
    std::set<std::string> folders;
    std::map<std::string, Bytes> files;
  };

  explicit Drive(Rng& rng) : rng_(rng) {}

  // The drive as one process sees it. Every call fails once `loop` has stopped.
  std::shared_ptr<Disk> Mount(SimLoop& loop);

  static constexpr uint64_t kCapacity = 64 * kGiB;
  static constexpr Duration kSyncTime = 300us;

  uint64_t capacity = kCapacity;
  Duration sync_time = kSyncTime;
  Duration list_time{};
  double error_chance = 0;  // Of kIo, for each call.
  bool read_only = false;   // Every change fails, and so does opening a file for one.
  bool dead = false;        // Reads and changes fail. Names and sizes are still cached.

  // Calls `trip` just before the change (write, sync, create, rename or remove) that follows
  // `changes` more. If it stops the process, that change and the rest of the work never happen.
  void SetTripwire(size_t changes, std::function<void()> trip);

  void LosePower(Unsynced unsynced = Unsynced::kRandom);
  // What would be left if everything unsynced were lost.
  Image SyncedImage() const;
  void Restore(const Image& image);
  void Wipe() { Restore({}); }

  // Paths and sizes, synced or not.
  std::map<std::string, uint64_t> Files() const;
  uint64_t UsedBytes() const;
  // Whether a bit was ever flipped, or a sector broken.
  bool rotted() const { return rotted_; }
  void FlipBit(const std::string& path, uint64_t offset);
  // Reads see it only once the file is no longer cached. The byte must be synced.
  void FlipBitBeneathCache(const std::string& path, uint64_t offset);
  // The page with this byte cannot be read, nor written in part, until it is written whole.
  void BreakSector(const std::string& path, uint64_t offset);
  // The system fails to write back the file's unsynced bytes. Its next sync says so, unless nobody
  // has it open: then Linux may forget the file, and the error with it.
  void FailWriteback(const std::string& path);
  // Flips a bit, or breaks a sector, in a random file whose path starts with `prefix`. Returns the
  // path, or "" if there is none.
  std::string Rot(std::string_view prefix = "");

 private:
  class Mounted;
  class OpenFile;

  struct Write {
    uint64_t offset;
    Bytes bytes;
  };

  struct Inode {
    Bytes current;
    Bytes synced;
    std::vector<Write> unsynced;
    std::set<uint64_t> bad_pages;  // Their offsets.
    size_t opened = 0;
    bool writeback_failed = false;

    bool IsBad(uint64_t offset, uint64_t size) const;
  };

  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  // The names that one call changed, all or none. A null inode removes a name.
  void ChangeNames(Names change);
  void SyncNames(const std::string& folder);
  void Tear(Inode& inode);
  // Each call of a process starts with one of these.
  void Admit(const SimLoop& loop);
  void AdmitChange(const SimLoop& loop);

  Rng& rng_;
  std::set<std::string> folders_;
  Names names_;
  Names synced_names_;
  std::vector<Names> unsynced_names_;
  bool rotted_ = false;
  size_t changes_to_trip_ = 0;
  std::function<void()> trip_;
};

}  // namespace harbor::sim
