#include "core/runtime/synced_file.h"

namespace harbor {
namespace {

class ThreadFile final : public SyncedFile {
 public:
  explicit ThreadFile(std::shared_ptr<File> file) : file_(std::move(file)) {}

  Task<Done> Write(uint64_t offset, BytesView bytes) override {
    HARBOR_CHECK(offset % kPageBytes == 0);
    Bytes pages(Padded(bytes.size()), '\0');
    bytes.copy(pages.data(), bytes.size());
    return Blocking([file = file_, offset, pages = std::move(pages)] {
      file->Write(offset, pages);
      file->Sync();
    });
  }

 private:
  const std::shared_ptr<File> file_;
};

}  // namespace

std::shared_ptr<SyncedFile> SyncedByThread(std::shared_ptr<File> file) {
  return std::make_shared<ThreadFile>(std::move(file));
}

std::shared_ptr<SyncedFile> Disk::OpenSynced(const std::string& path) {
  return SyncedByThread(Open(path, false));
}

}  // namespace harbor
