#include "storage/blocks/bad_pages.h"

#include <algorithm>

#include "storage/blocks/copy_files.h"

namespace harbor {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;
constexpr size_t kMostBadPages = 32;
constexpr size_t kTriesOfALostPage = 8;

// Leaves `out` as it was if the read fails.
bool TryReadOnto(File& file, Bytes& out, uint64_t offset, size_t size) {
  const size_t before = out.size();
  try {
    file.ReadOnto(out, offset, size);
    return true;
  } catch (const Error&) {
    out.resize(before);
    return false;
  }
}

}  // namespace

uint64_t ReadAroundBadPages(File& file, Bytes& out, uint64_t offset, size_t size) {
  if (TryReadOnto(file, out, offset, size)) return 0;
  const uint64_t length = file.Size();
  if (offset >= length) Fail(Fault::kIo, "the disk fails to read");
  const uint64_t end = offset + std::min<uint64_t>(size, length - offset);
  uint64_t unreadable_until = 0;
  for (size_t bad = 0; offset < end;) {
    const size_t piece = std::min(kPageBytes - offset % kPageBytes, end - offset);
    const size_t filled = out.size() + piece;
    if (bad == kMostBadPages || !TryReadOnto(file, out, offset, piece)) {
      bad = std::min(bad + 1, kMostBadPages);
      unreadable_until = offset + piece;
    }
    out.resize(filled);
    offset += piece;
  }
  return unreadable_until;
}

bool ReadsAnything(Disk& disk) {
  for (const std::string& folder : {std::string("."), kBlocksFolder}) {
    try {
      for (const auto& [name, size] : disk.List(folder)) {
        if (size == 0) continue;
        const auto file =
            disk.OpenToRead(folder == "." ? name : fmt::format("{}/{}", folder, name));
        file->Uncache();
        if (Bytes byte; TryReadOnto(*file, byte, 0, 1)) return true;
      }
    } catch (const Error&) {
      continue;
    }
  }
  return false;
}

Bytes ReadAllThatIsLeft(Disk& disk, const std::string& path) {
  const auto file = disk.OpenToRead(path);
  const uint64_t length = file->Size();
  Bytes bytes;
  if (TryReadOnto(*file, bytes, 0, length)) return bytes;

  bytes.resize(length);
  std::vector<uint64_t> unread;
  for (uint64_t offset = 0; offset < length; offset += kPageBytes) {
    unread.push_back(offset);
  }
  const auto read = [&](uint64_t offset) {
    Bytes page;
    if (!TryReadOnto(*file, page, offset, kPageBytes)) return false;
    bytes.replace(offset, page.size(), page);
    return true;
  };
  for (size_t tries = 0; tries < kTriesOfALostPage; ++tries) {
    std::erase_if(unread, read);
    if (unread.empty()) break;
    if (!ReadsAnything(disk)) Fail(Fault::kIo, "cannot read {}, nor the rest of the disk", path);
  }
  return bytes;
}

}  // namespace harbor
