#include "storage/blocks/patched_file.h"

#include <algorithm>

namespace harbor {
namespace {

class PatchedFile final : public ReadOnlyFile {
 public:
  PatchedFile(std::shared_ptr<File> file, Patches patches)
      : file_(std::move(file)), patches_(std::move(patches)) {}

  void ReadOnto(Bytes& out, uint64_t offset, size_t size) override {
    const uint64_t length = Size();
    if (offset >= length) return;
    const uint64_t end = offset + std::min<uint64_t>(size, length - offset);
    const size_t start = out.size();
    if (file_) file_->ReadOnto(out, offset, end - offset);
    out.resize(start + (end - offset));
    for (const CopyTail& patch : *patches_) {
      const uint64_t from = std::max(offset, patch.offset);
      const uint64_t to = std::min(end, patch.end());
      if (from < to)
        patch.bytes.copy(&out[start + (from - offset)], to - from, from - patch.offset);
    }
  }
  void Uncache() override {
    if (file_) file_->Uncache();
  }
  uint64_t Size() override { return std::max(file_ ? file_->Size() : 0, patches_->back().end()); }

 private:
  const std::shared_ptr<File> file_;
  const Patches patches_;
};

}  // namespace

std::shared_ptr<File> WithPatches(std::shared_ptr<File> file, Patches patches) {
  return std::make_shared<PatchedFile>(std::move(file), std::move(patches));
}

}  // namespace harbor
