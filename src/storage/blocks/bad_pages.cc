#include "storage/blocks/bad_pages.h"

#include <algorithm>
#include <optional>

#include "core/base/error.h"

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

Bytes ReadAllThatIsLeft(File& file) {
  const uint64_t length = file.Size();
  Bytes bytes;
  if (TryReadOnto(file, bytes, 0, length)) return bytes;

  bytes.resize(length);
  std::vector<uint64_t> unread;
  for (uint64_t offset = 0; offset < length; offset += kPageBytes) {
    unread.push_back(offset);
  }
  std::optional<uint64_t> sound_page;
  const auto read = [&](uint64_t offset) {
    Bytes page;
    if (!TryReadOnto(file, page, offset, kPageBytes)) return false;
    bytes.replace(offset, page.size(), page);
    sound_page = offset;
    return true;
  };
  for (size_t tries = 0; tries < kTriesOfALostPage && !unread.empty(); ++tries) {
    std::erase_if(unread, read);
    file.Uncache();
    if (!sound_page || !read(*sound_page)) Fail(Fault::kIo, "the disk fails to read");
  }
  return bytes;
}

}  // namespace harbor
