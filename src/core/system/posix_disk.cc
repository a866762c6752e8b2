#include "core/system/posix_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "core/base/error.h"
#include "core/system/direct_file.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void FailOn(std::string_view action, const fs::path& path, int code = errno) {
  const Fault fault = code == ENOSPC || code == EDQUOT ? Fault::kNoSpace : Fault::kIo;
  Fail(fault, "cannot {} {}: {}", action, path.string(), std::generic_category().message(code));
}

int OpenDescriptor(const fs::path& path, int flags, mode_t mode = 0600) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor >= 0) return descriptor;
  if (errno == ENOENT && (flags & (O_CREAT | O_DIRECTORY)) == 0) {
    Fail(Fault::kNotFound, "{} does not exist", path.string());
  }
  FailOn("open", path);
}

class PosixFile final : public File {
 public:
  PosixFile(fs::path path, int flags, mode_t mode = 0600)
      : path_(std::move(path)), descriptor_(OpenDescriptor(path_, flags, mode)) {
    // Callers ask for all that they need. Reading ahead would cost a rebuild a tenth more.
    posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
  }
  PosixFile(const PosixFile&) = delete;
  ~PosixFile() override {
    if (!mapped_.empty()) munmap(mapped_.data(), mapped_.size());
    close(descriptor_);
  }

  void ReadOnto(Bytes& out, uint64_t offset, size_t size) override {
    const size_t start = out.size();
    out.resize(start + size);
    size_t done = 0;
    while (done < size) {
      const ssize_t count = pread(descriptor_, &out[start + done], size - done, offset + done);
      if (count == 0) break;
      if (count < 0 && errno != EINTR) FailOn("read", path_);
      if (count > 0) done += count;
    }
    out.resize(start + done);
  }

  bool ReadCached(std::span<char> out, uint64_t offset) override {
    const iovec room{out.data(), out.size()};
    const ssize_t count = preadv2(descriptor_, &room, 1, offset, in_memory_ ? 0 : RWF_NOWAIT);
    if (count >= 0 || errno != EOPNOTSUPP || in_memory_) return count == std::ssize(out);
    // tmpfs refuses the flag, but has no disk to wait for.
    struct statfs system;
    if (fstatfs(descriptor_, &system) != 0 || system.f_type != TMPFS_MAGIC) return false;
    in_memory_ = true;
    return ReadCached(out, offset);
  }

  bool IsInMemory(uint64_t offset, size_t size) override {
    static const size_t kPageBytes = sysconf(_SC_PAGESIZE);
    std::call_once(mapping_, [this] { Map(); });
    if (size == 0 || offset > mapped_.size() || size > mapped_.size() - offset) return false;
    const size_t before = offset % kPageBytes;
    std::vector<unsigned char> pages((before + size - 1) / kPageBytes + 1);
    return mincore(&mapped_[offset - before], before + size, pages.data()) == 0 &&
           std::ranges::all_of(pages, [](unsigned char page) { return (page & 1) != 0; });
  }

  void Uncache() override { posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

  uint64_t Size() override {
    struct stat status;
    if (fstat(descriptor_, &status) != 0) FailOn("examine", path_);
    return status.st_size;
  }

  void Write(uint64_t offset, BytesView bytes) override {
    size_t done = 0;
    while (done < bytes.size()) {
      const BytesView rest = bytes.substr(done);
      const ssize_t count = pwrite(descriptor_, rest.data(), rest.size(), offset + done);
      if (count < 0 && errno != EINTR) FailOn("write", path_);
      if (count > 0) done += count;
    }
  }

  void Sync() override {
    if (fdatasync(descriptor_) != 0) FailOn("sync", path_);
  }

  void Allocate(uint64_t bytes) {
    const uint64_t size = Size();
    if (bytes <= size) {
      if (ftruncate(descriptor_, bytes) != 0) FailOn("shorten", path_);
    } else if (const int code = posix_fallocate(descriptor_, size, bytes - size)) {
      FailOn("allocate", path_, code);
    }
  }

  // Only root may give a file away. Others can still leave it to its group.
  void SetOwner(const struct stat& as) {
    const uid_t user = geteuid() == 0 ? as.st_uid : geteuid();
    if (fchown(descriptor_, user, as.st_gid) != 0) FailOn("keep the owner of", path_);
  }

  void SyncWithMetadata() {
    if (fsync(descriptor_) != 0) FailOn("sync", path_);
  }

 private:
  // Only for mincore. No page of it is ever touched.
  void Map() {
    struct stat status;
    if (fstat(descriptor_, &status) != 0) return;
    void* start = mmap(nullptr, status.st_size, PROT_NONE, MAP_SHARED, descriptor_, 0);
    if (start != MAP_FAILED) mapped_ = {static_cast<char*>(start), size_t(status.st_size)};
  }

  const fs::path path_;
  const int descriptor_;
  std::once_flag mapping_;
  std::span<char> mapped_;
  std::atomic<bool> in_memory_ = false;
};

void SyncFolderAt(const fs::path& folder) {
  PosixFile(folder, O_RDONLY | O_DIRECTORY).SyncWithMetadata();
}

// Syncs even if the folder exists, since whoever made it may have crashed before doing so.
void MakeFolderAt(const fs::path& folder, mode_t mode) {
  std::error_code ignored;
  if (!fs::exists(folder.parent_path(), ignored)) MakeFolderAt(folder.parent_path(), 0755);
  if (mkdir(folder.c_str(), mode) != 0 && errno != EEXIST) FailOn("create the folder", folder);
  SyncFolderAt(folder.parent_path());
}

void RenameAt(const fs::path& from, const fs::path& to) {
  if (rename(from.c_str(), to.c_str()) != 0) FailOn("rename", from);
}

void RemoveAt(const fs::path& path) {
  if (remove(path.c_str()) != 0 && errno != ENOENT) FailOn("remove", path);
}

}  // namespace

PosixDisk::PosixDisk(const fs::path& folder) : root_(fs::absolute(folder)) {
  std::error_code ignored;
  if (!fs::exists(root_, ignored)) MakeFolderAt(root_, 0700);
  lock_ = OpenDescriptor(root_, O_RDONLY | O_DIRECTORY);
  if (flock(lock_, LOCK_EX | LOCK_NB) == 0) return;
  const int code = errno;
  close(lock_);
  if (code != EWOULDBLOCK) FailOn("lock", root_, code);
  Fail(Fault::kRefused, "the data folder {} is in use by another node", root_.string());
}

PosixDisk::~PosixDisk() { close(lock_); }

std::shared_ptr<File> PosixDisk::Open(const std::string& path, bool create) {
  return std::make_shared<PosixFile>(root_ / path, create ? O_RDWR | O_CREAT : O_RDWR);
}

std::shared_ptr<File> PosixDisk::OpenToRead(const std::string& path) {
  return std::make_shared<PosixFile>(root_ / path, O_RDONLY);
}

std::shared_ptr<SyncedFile> PosixDisk::OpenSynced(const std::string& path) {
  return OpenDirect(root_ / path, Disk::OpenSynced(path));
}

void PosixDisk::Allocate(const std::string& path, uint64_t bytes) {
  PosixFile(root_ / path, O_RDWR | O_CREAT).Allocate(bytes);
}

void PosixDisk::Remove(const std::string& path) { RemoveAt(root_ / path); }

void PosixDisk::Rename(const std::string& from, const std::string& to) {
  RenameAt(root_ / from, root_ / to);
}

void PosixDisk::MakeFolder(const std::string& path) { MakeFolderAt(root_ / path, 0700); }

void PosixDisk::SyncFolder(const std::string& path) { SyncFolderAt(root_ / path); }

std::vector<Disk::Listed> PosixDisk::List(const std::string& folder) {
  std::vector<Listed> listed;
  std::error_code error;
  for (fs::directory_iterator entry(root_ / folder, error), end; entry != end;
       entry.increment(error)) {
    struct stat status;
    if (stat(entry->path().c_str(), &status) != 0) {
      if (errno == ENOENT) continue;  // Another thread has just removed it.
      FailOn("examine", entry->path());
    }
    const uint64_t size = S_ISREG(status.st_mode) ? status.st_size : 0;
    listed.push_back({entry->path().filename(), size});
  }
  if (error) FailOn("list", root_ / folder, error.value());
  std::ranges::sort(listed, {}, &Listed::name);
  return listed;
}

uint64_t PosixDisk::FreeBytes() {
  std::error_code error;
  const fs::space_info space = fs::space(root_, error);
  if (error) FailOn("measure the free space of", root_, error.value());
  return space.available;
}

std::shared_ptr<File> OpenFileToRead(const fs::path& path) {
  return std::make_shared<PosixFile>(path, O_RDONLY);
}

Bytes ReadWholeFile(const fs::path& path) {
  PosixFile file(path, O_RDONLY);
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error) FailOn("read", path, error.value());
  // The name may by now be that of a shorter file, so read to the end of the open one.
  Bytes contents = file.Read(0, size);
  for (Bytes more; !(more = file.Read(contents.size(), 4 * kKiB)).empty();) {
    contents += more;
  }
  return contents;
}

void WriteWholeFile(const fs::path& name, BytesView contents, mode_t mode) {
  struct stat old;
  const bool replaces = stat(name.c_str(), &old) == 0;
  const fs::path path = replaces ? fs::canonical(name) : name;
  const fs::path folder = fs::absolute(path).parent_path();
  std::error_code ignored;
  if (!fs::exists(folder, ignored)) MakeFolderAt(folder, 0755);
  const fs::path draft = fmt::format("{}.{}.tmp", path.string(), getpid());
  RemoveAt(draft);
  PosixFile file(draft, O_WRONLY | O_CREAT | O_EXCL, mode);
  try {
    if (replaces) file.SetOwner(old);
    file.Write(0, contents);
    file.SyncWithMetadata();
    RenameAt(draft, path);
  } catch (const Error&) {
    // It would keep the last room of a full disk.
    fs::remove(draft, ignored);
    throw;
  }
  SyncFolderAt(folder);
}

}  // namespace harbor
