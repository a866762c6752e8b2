#include "testkit/world/drive.h"

#include <algorithm>

namespace harbor::sim {
namespace {

constexpr uint64_t kSectorBytes = 512;
constexpr uint64_t kPageBytes = 4 * kKiB;

std::string FolderOf(const std::string& path) {
  const size_t slash = path.rfind('/');
  return slash == std::string::npos ? "." : path.substr(0, slash);
}

void Store(Bytes& file, uint64_t offset, BytesView bytes) {
  if (file.size() < offset) file.resize(offset);
  file.replace(offset, bytes.size(), bytes);
}

template <class Names>
void ApplyChange(Names& names, const Names& change) {
  for (const auto& [path, inode] : change) {
    if (inode) {
      names[path] = inode;
    } else {
      names.erase(path);
    }
  }
}

}  // namespace

bool Drive::Inode::IsBad(uint64_t offset, uint64_t size) const {
  if (offset >= current.size() || size == 0) return false;
  const auto page = bad_pages.lower_bound(offset - offset % kPageBytes);
  return page != bad_pages.end() && *page < offset + std::min(size, current.size() - offset);
}

class Drive::OpenFile final : public File {
 public:
  OpenFile(Drive& drive, SimLoop& loop, std::shared_ptr<Inode> inode)
      : drive_(drive), loop_(loop), inode_(std::move(inode)) {
    ++inode_->opened;
  }
  OpenFile(const OpenFile&) = delete;
  ~OpenFile() override { --inode_->opened; }

  void ReadOnto(Bytes& out, uint64_t offset, size_t size) override {
    drive_.Admit(loop_);
    if (drive_.dead || inode_->IsBad(offset, size)) Fail(Fault::kIo, "a simulated bad sector");
    if (offset < inode_->current.size()) out.append(inode_->current, offset, size);
  }

  // A drive that is failing has nothing cached, so that reads meet its errors.
  bool ReadCached(std::span<char> out, uint64_t offset) override {
    if (drive_.error_chance > 0 || drive_.dead || offset > inode_->current.size()) return false;
    if (inode_->IsBad(offset, out.size())) return false;
    return inode_->current.copy(out.data(), out.size(), offset) == out.size();
  }

  bool IsInMemory(uint64_t /*offset*/, size_t /*size*/) override { return true; }

  void Uncache() override {
    inode_->current = inode_->synced;
    for (const auto& write : inode_->unsynced) {
      Store(inode_->current, write.offset, write.bytes);
    }
  }

  uint64_t Size() override { return inode_->current.size(); }

  void Write(uint64_t offset, BytesView bytes) override {
    drive_.AdmitChange(loop_);
    if (bytes.empty()) return;
    const uint64_t end = offset + bytes.size();
    const uint64_t size = inode_->current.size();
    // Counting is slow, and no test has the memory to fill a drive of the usual size.
    const bool can_fill = drive_.capacity != kCapacity;
    if (end > size && can_fill && drive_.UsedBytes() + (end - size) > drive_.capacity) {
      Fail(Fault::kNoSpace, "the simulated disk is full");
    }
    std::erase_if(inode_->bad_pages, [&](uint64_t page) {
      return offset <= page && std::min(page + kPageBytes, size) <= end;
    });
    if (inode_->IsBad(offset, bytes.size())) Fail(Fault::kIo, "a simulated bad sector");
    Store(inode_->current, offset, bytes);
    inode_->unsynced.push_back({offset, Bytes(bytes)});
  }

  void Sync() override {
    drive_.AdmitChange(loop_);
    loop_.Block(drive_.sync_time);
    if (std::exchange(inode_->writeback_failed, false)) Fail(Fault::kIo, "a write was lost");
    for (const auto& write : inode_->unsynced) {
      Store(inode_->synced, write.offset, write.bytes);
    }
    inode_->unsynced.clear();
  }

 private:
  Drive& drive_;
  SimLoop& loop_;
  std::shared_ptr<Inode> inode_;
};

class Drive::Mounted final : public Disk {
 public:
  Mounted(Drive& drive, SimLoop& loop) : drive_(drive), loop_(loop) {}

  std::shared_ptr<File> Open(const std::string& path, bool create) override {
    drive_.Admit(loop_);
    if (create && !drive_.names_.contains(path)) {
      RequireFolder(FolderOf(path));
      drive_.AdmitChange(loop_);
      drive_.ChangeNames({{path, std::make_shared<Inode>()}});
    }
    auto file = Existing(path);
    if (drive_.read_only) Fail(Fault::kIo, "the simulated disk is read-only");
    return file;
  }

  std::shared_ptr<File> OpenToRead(const std::string& path) override {
    drive_.Admit(loop_);
    return Existing(path);
  }

  void Allocate(const std::string& path, uint64_t bytes) override {
    Open(path, /*create=*/true);
    drive_.AdmitChange(loop_);
    Inode& inode = *drive_.names_.at(path);
    const uint64_t size = inode.current.size();
    if (bytes > size && drive_.UsedBytes() + (bytes - size) > drive_.capacity) {
      Fail(Fault::kNoSpace, "the simulated disk is full");
    }
    inode.current.resize(bytes);
    inode.synced.resize(bytes);
  }

  void Remove(const std::string& path) override {
    drive_.AdmitChange(loop_);
    if (drive_.names_.contains(path)) drive_.ChangeNames({{path, nullptr}});
  }

  void Rename(const std::string& from, const std::string& to) override {
    drive_.AdmitChange(loop_);
    RequireFolder(FolderOf(to));
    if (!drive_.names_.contains(from)) Fail(Fault::kIo, "{} does not exist", from);
    drive_.ChangeNames({{to, drive_.names_.at(from)}, {from, nullptr}});
  }

  void MakeFolder(const std::string& path) override {
    drive_.AdmitChange(loop_);
    for (std::string folder = path; folder != "."; folder = FolderOf(folder)) {
      drive_.folders_.insert(folder);
    }
  }

  void SyncFolder(const std::string& path) override {
    drive_.AdmitChange(loop_);
    RequireFolder(path);
    loop_.Block(drive_.sync_time);
    drive_.SyncNames(path);
  }

  std::vector<Listed> List(const std::string& folder) override {
    drive_.Admit(loop_);
    RequireFolder(folder);
    loop_.Block(drive_.list_time);
    std::vector<Listed> listed;
    const std::string prefix = folder == "." ? "" : folder + "/";
    const auto add = [&](const std::string& path, uint64_t size) {
      if (!path.starts_with(prefix)) return false;
      if (path.find('/', prefix.size()) == std::string::npos) {
        listed.push_back({path.substr(prefix.size()), size});
      }
      return true;
    };
    auto below = drive_.folders_.lower_bound(prefix);
    while (below != drive_.folders_.end() && add(*below, 0)) {
      ++below;
    }
    auto file = drive_.names_.lower_bound(prefix);
    while (file != drive_.names_.end() && add(file->first, file->second->current.size())) {
      ++file;
    }
    drive_.rng_.Shuffle(listed);
    return listed;
  }

  uint64_t FreeBytes() override {
    drive_.Admit(loop_);
    return drive_.capacity - std::min(drive_.capacity, drive_.UsedBytes());
  }

 private:
  std::shared_ptr<File> Existing(const std::string& path) {
    if (!drive_.names_.contains(path)) Fail(Fault::kNotFound, "{} does not exist", path);
    return std::make_shared<OpenFile>(drive_, loop_, drive_.names_.at(path));
  }

  void RequireFolder(const std::string& folder) const {
    if (folder != "." && !drive_.folders_.contains(folder)) {
      Fail(Fault::kIo, "the folder {} does not exist", folder);
    }
  }

  Drive& drive_;
  SimLoop& loop_;
};

std::shared_ptr<Disk> Drive::Mount(SimLoop& loop) { return std::make_shared<Mounted>(*this, loop); }

void Drive::SetTripwire(size_t changes, std::function<void()> trip) {
  changes_to_trip_ = changes;
  trip_ = std::move(trip);
}

void Drive::Admit(const SimLoop& loop) {
  if (loop.stopped()) Fail(Fault::kIo, "the process has ended");
  if (rng_.Chance(error_chance)) Fail(Fault::kIo, "a simulated I/O error");
}

void Drive::AdmitChange(const SimLoop& loop) {
  if (trip_ && !loop.stopped() && changes_to_trip_-- == 0) std::exchange(trip_, nullptr)();
  Admit(loop);
  if (read_only || dead) Fail(Fault::kIo, "the simulated disk takes no writes");
}

void Drive::ChangeNames(Names change) {
  ApplyChange(names_, change);
  unsynced_names_.push_back(std::move(change));
}

void Drive::SyncNames(const std::string& folder) {
  const auto is_in_folder = [&](const auto& name) { return FolderOf(name.first) == folder; };
  for (Names& change : std::exchange(unsynced_names_, {})) {
    if (std::ranges::any_of(change, is_in_folder)) {
      ApplyChange(synced_names_, change);
    } else {
      unsynced_names_.push_back(std::move(change));
    }
  }
}

// Keeps some sectors of the unsynced writes. The file may have grown over sectors that were lost.
void Drive::Tear(Inode& inode) {
  for (const Write& write : inode.unsynced) {
    for (size_t done = 0; done < write.bytes.size();) {
      const size_t size = kSectorBytes - (write.offset + done) % kSectorBytes;
      if (rng_.Chance(0.7)) {
        Store(inode.synced, write.offset + done, BytesView(write.bytes).substr(done, size));
      }
      done += size;
    }
  }
  if (inode.synced.size() < inode.current.size() && rng_.Chance(0.5)) {
    inode.synced.resize(inode.current.size());
  }
}

void Drive::LosePower(Unsynced unsynced) {
  const auto kept = [&](double chance) {
    return unsynced == Unsynced::kRandom ? rng_.Chance(chance) : unsynced == Unsynced::kKept;
  };
  for (const Names& change : std::exchange(unsynced_names_, {})) {
    if (kept(0.5)) ApplyChange(synced_names_, change);
  }
  names_ = synced_names_;
  for (const auto& [path, inode] : names_) {
    const bool dirty = !inode->unsynced.empty();
    if (dirty && kept(0.3)) {
      inode->synced = inode->current;
    } else if (dirty && unsynced == Unsynced::kRandom && rng_.Chance(0.5)) {
      Tear(*inode);
    }
    inode->current = inode->synced;
    inode->unsynced.clear();
  }
}

Drive::Image Drive::SyncedImage() const {
  Image image{.folders = folders_};
  for (const auto& [path, inode] : synced_names_) {
    image.files[path] = inode->synced;
  }
  return image;
}

void Drive::Restore(const Image& image) {
  folders_ = image.folders;
  unsynced_names_.clear();
  names_.clear();
  for (const auto& [path, bytes] : image.files) {
    names_[path] = std::make_shared<Inode>(Inode{bytes, bytes});
  }
  synced_names_ = names_;
}

std::map<std::string, uint64_t> Drive::Files() const {
  std::map<std::string, uint64_t> files;
  for (const auto& [path, inode] : names_) {
    files[path] = inode->current.size();
  }
  return files;
}

uint64_t Drive::UsedBytes() const {
  uint64_t used = 0;
  for (const auto& [path, inode] : names_) {
    used += inode->current.size();
  }
  return used;
}

void Drive::FlipBit(const std::string& path, uint64_t offset) {
  Inode& inode = *names_.at(path);
  const char bit = static_cast<char>(1 << rng_.Below(8));
  rotted_ = true;
  inode.current.at(offset) ^= bit;
  if (offset < inode.synced.size()) inode.synced[offset] ^= bit;
  for (Write& write : inode.unsynced) {
    if (offset - write.offset < write.bytes.size()) write.bytes[offset - write.offset] ^= bit;
  }
}

void Drive::FlipBitBeneathCache(const std::string& path, uint64_t offset) {
  rotted_ = true;
  names_.at(path)->synced.at(offset) ^= static_cast<char>(1 << rng_.Below(8));
}

void Drive::BreakSector(const std::string& path, uint64_t offset) {
  rotted_ = true;
  names_.at(path)->bad_pages.insert(offset - offset % kPageBytes);
}

void Drive::FailWriteback(const std::string& path) {
  Inode& inode = *names_.at(path);
  inode.unsynced.clear();
  inode.writeback_failed = inode.opened > 0;
  if (inode.opened == 0) inode.current = inode.synced;
}

std::string Drive::Rot(std::string_view prefix) {
  auto files = Files();
  std::erase_if(
      files, [&](const auto& file) { return file.second == 0 || !file.first.starts_with(prefix); });
  if (files.empty()) return "";
  const auto& [path, size] = rng_.Pick(files);
  const uint64_t offset = rng_.Below(size);
  // The system would still have a page that it has yet to write.
  if (path.starts_with("blocks/") && names_.at(path)->unsynced.empty() && rng_.Chance(0.3)) {
    BreakSector(path, offset);
  } else {
    FlipBit(path, offset);
  }
  return path;
}

}  // namespace harbor::sim
