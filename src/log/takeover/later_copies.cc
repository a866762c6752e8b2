#include "log/takeover/later_copies.h"

#include "storage/stream/recovery.h"

namespace harbor {
namespace {

// In one copy of a log extent, whose first stripe has none. Needs no other copy.
size_t CountStripesWithEntries(BytesView copy, const CopyId& extent) {
  size_t count = 0;
  for (uint64_t offset = 0; offset < copy.size();) {
    const std::optional<Block> block = ParseAnyBlock(copy.substr(offset), {extent, offset});
    if (!block) break;
    const bool is_trailer = block->stored.size() == kBlockHeaderBytes;
    if (offset > 0 && !is_trailer) ++count;
    offset += block->stored.size();
  }
  return count;
}

}  // namespace

CopyId LastExtentOf(const DirectoryState& state) {
  return std::max(state.open.value_or(Extent{}).id, state.spare.value_or(Extent{}).id);
}

bool IsBeyond(const CopyId& copy, const CopyId& last_extent) {
  if (copy.kind == StreamKind::kTable) return copy.epoch > last_extent.epoch;
  return copy.kind == StreamKind::kLog && copy > last_extent;
}

Task<bool> ShowsLaterDirectory(Network& network, Callee holder, CopyId copy, CopyId last_extent,
                               bool rewrites_count) {
  if (!IsBeyond(copy, last_extent)) co_return false;
  if (copy.kind == StreamKind::kTable) co_return true;
  const bool may_be_rewritten = last_extent.epoch != Epoch{} && copy.epoch > last_extent.epoch;
  const size_t harmless = may_be_rewritten && !rewrites_count ? 1 : 0;
  const Bytes bytes = co_await ReadWholeCopy(network, std::move(holder), copy);
  co_return CountStripesWithEntries(bytes, copy) > harmless;
}

}  // namespace harbor
