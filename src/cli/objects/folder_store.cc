#include "cli/objects/folder_store.h"

#include <algorithm>
#include <set>

#include "core/runtime/future.h"
#include "core/runtime/signal.h"
#include "core/system/posix_disk.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

// This file holds room for PutEvenIfFull.
const std::string kReserveName = "reserve";
constexpr size_t kReserveBytes = 64 * kKiB;

void Check(const std::error_code& error, std::string_view action, const fs::path& path) {
  if (!error || error == std::errc::no_such_file_or_directory) return;
  Fail(Fault::kIo, "cannot {} {}: {}", action, path.string(), error.message());
}

ObjectStore::Sizes ListFiles(const fs::path& root, const std::string& folder) {
  ObjectStore::Sizes sizes;
  std::error_code error;
  for (fs::directory_iterator next(root / folder, error), end; next != end; next.increment(error)) {
    if (next->is_directory(error)) continue;  // A NAS may add its own.
    const uint64_t size = next->file_size(error);
    Check(error, "read", next->path());
    if (!error) sizes[folder + "/" + next->path().filename().string()] = size;
  }
  Check(error, "list", root / folder);
  return sizes;
}

class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(const fs::path& folder)
      : root_(fs::weakly_canonical(fs::absolute(folder) / "x").parent_path()) {}

  std::string url() const override { return root_; }

  Task<> Put(std::string name, Bytes contents) override {
    co_await RequirePresent();
    co_await KeepReserve();
    co_await Write(name, std::move(contents));
    written_to_.insert((root_ / name).parent_path());
  }

  Task<> PutEvenIfFull(std::string name, Bytes contents) override {
    Result<> written = co_await Try(Write(name, contents));
    if (!written.Is(Fault::kNoSpace)) co_return void(*written);
    co_await Delete(kReserveName);
    co_await Write(std::move(name), std::move(contents));
  }

  Task<Bytes> Get(std::string name, std::optional<ObjectRange> range) override {
    return Blocking([path = root_ / name, range] {
      return range ? OpenFileToRead(path)->Read(range->offset, range->size) : ReadWholeFile(path);
    });
  }

  Task<Sizes> List(std::string folder) override {
    co_await RequirePresent();
    co_return co_await Blocking([root = root_, folder] { return ListFiles(root, folder); });
  }

  Task<> Delete(std::string name) override {
    co_await Blocking([path = root_ / name] {
      std::error_code error;
      fs::remove(path, error);
      Check(error, "remove", path);
    });
  }

 private:
  // Objects under a bare mount point would be missing once the volume is back.
  Task<> RequirePresent() {
    const auto is_gone = [folders = written_to_] {
      std::error_code error;
      return std::ranges::none_of(folders, [&](const auto& one) { return fs::exists(one, error); });
    };
    if (!written_to_.empty() && co_await Blocking(is_gone)) {
      Fail(Fault::kIo, "{} has vanished; mount it again, or restart this command", root_.string());
    }
  }

  Task<> Write(std::string name, Bytes contents) {
    co_await Blocking([path = root_ / name, contents = std::move(contents)] {
      WriteWholeFile(path, contents, 0600);
    });
  }

  // Its bytes are random, or a file system that compresses would set no room aside.
  Task<> KeepReserve() {
    const Mutex::Guard turn = co_await reserving_.Lock();
    if (!(co_await Try(Get(kReserveName, ObjectRange{0, 1}))).Is(Fault::kNotFound)) co_return;
    Bytes filling(kReserveBytes, ' ');
    std::ranges::generate(filling, [] { return static_cast<char>(Random()); });
    co_await Write(kReserveName, std::move(filling));
  }

  const fs::path root_;
  std::set<fs::path> written_to_;
  Mutex reserving_;
};

}  // namespace

std::unique_ptr<ObjectStore> OpenFolderStore(const fs::path& folder) {
  return std::make_unique<FolderStore>(folder);
}

}  // namespace harbor
