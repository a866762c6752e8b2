#include "log/owner/rewind_check.h"

#include <set>

#include "storage/stream/table_extent.h"

namespace harbor {
namespace {

constexpr size_t kPieceBytes = 4 * kMiB;

std::set<CopyId> ExtentsOf(const StoredFiles& files) {
  std::set<CopyId> extents;
  for (const auto& [name, file] : files) {
    extents.insert(file.extents.begin(), file.extents.end());
  }
  return extents;
}

Task<> ReadWholeTable(LogContext& context, Extent extent) {
  for (uint64_t offset = 0; offset < extent.payload_bytes; offset += kPieceBytes) {
    const size_t size = std::min<uint64_t>(kPieceBytes, extent.payload_bytes - offset);
    co_await ReadTableExtent(context.cluster, extent, offset, size, Priority::kRead,
                             context.ReportDamage());
  }
}

Task<> ReadWhatRewindNeeds(OpenLog& open_log, Position last) {
  DirectoryState rewound = open_log.state();
  const std::set<CopyId> kept = ExtentsOf(rewound.files);
  rewound.RestoreCheckpoint(last);
  for (const CopyId& id : ExtentsOf(rewound.files)) {
    if (!kept.contains(id)) co_await ReadWholeTable(open_log.context, rewound.extents.at(id));
  }
  // The extent that has `last` is cut there, even if nothing is replayed.
  co_await open_log.entries.CheckStored(std::min(rewound.checkpoints.back().low + 1, last), last);
}

}  // namespace

Task<> CheckRewind(OpenLog& open_log, Position last) {
  const auto no_trimming = co_await open_log.trimmer.turn().Lock();
  if (last == 0 || last >= open_log.entries.last()) co_return;
  open_log.RequireCheckpointAt(last);
  Result<> read = co_await Try(ReadWhatRewindNeeds(open_log, last));
  if (read.Is(Fault::kUnavailable)) {
    Fail(Fault::kRefused, "log {} cannot read what it needs to go back to position {}: {}",
         Raw(open_log.id()), last, read.error().what());
  }
  *read;
}

}  // namespace harbor
