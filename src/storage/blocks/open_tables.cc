#include "storage/blocks/open_tables.h"

#include "core/runtime/loop.h"
#include "storage/blocks/copy_reads.h"

namespace harbor {
namespace {

constexpr size_t kMostBytes = 512 * kKiB;  // Of one call.
constexpr Duration kLongestOpen = 10s;

}  // namespace

std::optional<std::vector<Bytes>> OpenTables::Read(std::span<const CopyRange> reads) const {
  uint64_t room = kMostBytes;
  for (const CopyRange& read : reads) {
    if (read.range.size > room || !open_.contains(read.copy)) return std::nullopt;
    room -= read.range.size;
  }
  std::vector<Bytes> replies;
  replies.reserve(reads.size());
  for (const CopyRange& read : reads) {
    File& file = *open_.at(read.copy).file;
    const auto [offset, size] = read.range;
    Bytes bytes(size, '\0');
    if (!file.IsInMemory(offset, size) || !file.ReadCached(bytes, offset)) return std::nullopt;
    replies.push_back(CutAsAsked(read, std::move(bytes)));
  }
  return replies;
}

void OpenTables::Keep(const CopyId& copy, std::shared_ptr<File> file) {
  if (open_.size() < kMaxOpenFiles) open_.try_emplace(copy, std::move(file), Now());
}

void OpenTables::CloseOld() {
  std::erase_if(open_, [](const auto& open) { return Now() >= open.second.since + kLongestOpen; });
}

}  // namespace harbor
