#pragma once

// Reads of table copies whose cells' own checksums do not tell whose they are.

#include <functional>
#include <map>

#include "core/runtime/task.h"
#include "storage/blocks/messages.h"

namespace harbor {

// As ReadRanges, of whole cells. kIo unless each ends in the checksum that it had in a whole copy
// which matched its writer's. The reader must still check each cell against that checksum.
struct ReadCheckedRanges {
  static constexpr std::string_view kMethod = "blocks.checked_ranges";
  using Reply = Bytes;

  CopyId copy;
  std::vector<ByteRange> ranges;
  Priority priority = Priority::kRead;
  uint16_t cell_bytes = 0;
  uint64_t copy_bytes = 0;
  uint32_t copy_checksum = 0;  // See TableLayout::CopyChecksum.
  HARBOR_FIELDS(copy, ranges, priority, cell_bytes, copy_bytes, copy_checksum);
};

// Reads a copy whole at its first use, and remembers its cells' checksums. A verdict alone would
// miss a file that is replaced later.
class CheckedReads {
 public:
  using Source = std::function<Task<Bytes>(ReadRanges)>;

  explicit CheckedReads(Source source) : source_(std::move(source)) {}

  Task<Bytes> Read(ReadCheckedRanges request);

 private:
  // Those of all of a copy's cells, as they are stored.
  using Checksums = std::shared_ptr<const Bytes>;

  Task<Checksums> ChecksumsOf(const ReadCheckedRanges& request);

  Source source_;
  std::map<std::pair<CopyId, uint32_t>, Checksums> known_;  // By copy and writer's checksum.
  size_t known_bytes_ = 0;
};

}  // namespace harbor
