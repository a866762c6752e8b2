#include "log/state/engine.h"

#include "core/runtime/future.h"

namespace harbor {

Task<std::vector<Bytes>> FileStore::ReadMany(std::vector<FileRange> ranges) {
  Gather<Bytes> reads;
  for (size_t i = 0; i < ranges.size(); ++i) {
    reads.Add(i, Read(ranges[i].name, ranges[i].offset, ranges[i].size, Priority::kRead));
  }
  std::vector<Bytes> blocks(ranges.size());
  while (auto read = co_await reads.Next()) {
    if (read->result.ok()) blocks[read->tag] = std::move(*read->result);
  }
  co_return blocks;
}

std::optional<FileRange> FileStore::LostRangeAt(const std::string&, uint64_t) const {
  return std::nullopt;
}

}  // namespace harbor
