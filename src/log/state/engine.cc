#include "log/state/engine.h"

#include "core/runtime/future.h"
#include "log/state/rows.h"

namespace harbor {

void Snapshot::WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                        const GapVisitor& /*gap*/) const {
  Rows rows;
  Scan(from, to, [&](BytesView key, BytesView value) {
    rows.emplace_back(key, value);
    return true;
  });
  while (!rows.empty() && visit(rows.back().first, rows.back().second)) {
    rows.pop_back();
  }
}

uint64_t Snapshot::EstimateRows(RowKind kind) const {
  const Bytes first = RowKey(kind, "");
  uint64_t rows = 0;
  Scan(first, PrefixEnd(first), [&](BytesView, BytesView) { return ++rows > 0; });
  return rows;
}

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
