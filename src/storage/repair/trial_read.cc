#include "storage/repair/trial_read.h"

#include "storage/blocks/messages.h"
#include "storage/stream/extent_reader.h"
#include "storage/stream/table_extent.h"

namespace harbor {
namespace {

constexpr size_t kWindowBytes = 4 * kMiB;

Task<> ReadThrough(Cluster& cluster, const Extent& extent) {
  const DamageReport ignore = [](const CopyId&, const Holder&) {};
  if (extent.layout != Layout::kBlocks) {
    co_await ReadTableExtent(cluster, extent, 0, extent.payload_bytes, Priority::kRepair, ignore);
    co_return;
  }
  for (uint64_t offset = 0; offset < extent.length;) {
    const std::vector<Stripe> stripes =
        co_await ReadStripes(cluster, extent, offset, kWindowBytes, Priority::kRepair, ignore);
    offset = stripes.back().next_offset;
  }
}

// A salvage fails for a disk that does not read, but not for a bad sector.
Task<bool> AllDisksRead(Cluster& cluster, const Extent& extent) {
  Gather<Salvaged> reads;
  for (const Holder& holder : extent.holders) {
    const Member* member = cluster.view().Find(holder.node);
    if (member != nullptr && member->duty == Duty::kEvicted) continue;
    reads.Add(0,
              cluster.Call(holder.node, SalvageBlocks{.copy = holder.copy, .size = extent.length}));
  }
  while (auto read = co_await reads.Next()) {
    if (!read->result.ok() && !read->result.Is(Fault::kNotFound)) co_return false;
  }
  co_return true;
}

}  // namespace

Task<bool> ReadsWhole(Cluster& cluster, Extent extent) {
  co_return (co_await Try(ReadThrough(cluster, extent))).ok();
}

Task<bool> IsBeyondRescue(Cluster& cluster, Extent extent) {
  if (!co_await AllDisksRead(cluster, extent) || co_await ReadsWhole(cluster, extent))
    co_return false;
  co_return co_await AllDisksRead(cluster, extent);
}

}  // namespace harbor
