#include "cli/objects/folder_store.h"

#include "core/runtime/future.h"
#include "core/system/posix_disk.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

void Check(const std::error_code& error, std::string_view action, const fs::path& path) {
  if (!error || error == std::errc::no_such_file_or_directory) return;
  Fail(Fault::kIo, "cannot {} {}: {}", action, path.string(), error.message());
}

ObjectStore::Sizes ListFiles(const fs::path& root, const std::string& folder) {
  ObjectStore::Sizes sizes;
  std::error_code error;
  for (fs::directory_iterator next(root / folder, error), end; next != end; next.increment(error)) {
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
    co_await Blocking([path = root_ / name, contents = std::move(contents)] {
      WriteWholeFile(path, contents, 0600);
    });
  }

  Task<Bytes> Get(std::string name, std::optional<ObjectRange> range) override {
    return Blocking([path = root_ / name, range] {
      return range ? OpenFileToRead(path)->Read(range->offset, range->size) : ReadWholeFile(path);
    });
  }

  Task<Sizes> List(std::string folder) override {
    return Blocking([root = root_, folder] { return ListFiles(root, folder); });
  }

  Task<> Delete(std::string name) override {
    co_await Blocking([path = root_ / name] {
      std::error_code error;
      fs::remove(path, error);
      Check(error, "remove", path);
    });
  }

 private:
  const fs::path root_;
};

}  // namespace

std::unique_ptr<ObjectStore> OpenFolderStore(const fs::path& folder) {
  return std::make_unique<FolderStore>(folder);
}

}  // namespace harbor
