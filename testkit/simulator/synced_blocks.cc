#include "testkit/simulator/synced_blocks.h"

#include <algorithm>

#include "cluster/members/placement/landing_streams.h"

namespace harbor::simulate {

std::vector<Stripe> SyncedBlocks::Add(Code of_site, NodeId node, const AppendBlocks& append) {
  uint64_t& length = lengths_[{append.copy, node}];
  length = std::max(length, append.offset + append.bytes.size());

  // A holder that catches up takes several blocks at once.
  std::vector<Stripe> stripes;
  for (BytesView rest = append.bytes;;) {
    const StripeId id{append.copy, append.offset + append.bytes.size() - rest.size()};
    const std::optional<Block> block = ParseAnyBlock(rest, id);
    if (!block) return stripes;
    // The writer's word is not taken for how wide a stripe must be.
    const Code code = block->code;
    HARBOR_CHECK(code.width() == of_site.width() && code.k <= of_site.k);
    HARBOR_CHECK(code == of_site || IsLandingStream(id.extent.log));
    rest.remove_prefix(block->stored.size());
    auto& blocks = partial_[{id.extent, id.offset}];
    blocks[node] = block->stored;
    // Every holder has taken stripe 0 before another is sent.
    const size_t holders = std::distance(lengths_.lower_bound({id.extent, NodeId{}}),
                                         lengths_.upper_bound({id.extent, NodeId{UINT32_MAX}}));
    const size_t lacking = id.offset > 0 ? holders - blocks.size() : 0;
    if (blocks.size() < code.width() || lacking > MostLate(code)) continue;
    std::vector<BytesView> copies;
    for (const auto& [holder, bytes] : blocks) {
      copies.push_back(bytes);
    }
    if (auto stripe = DecodeFullWidth(code, id, copies)) stripes.push_back(std::move(*stripe));
    partial_.erase({id.extent, id.offset});
  }
}

bool SyncedBlocks::IsRightlySealed(const Extent& extent,
                                   const std::function<uint64_t(const Holder&)>& on_disk) {
  const size_t whole = std::ranges::count_if(extent.holders, [&](const Holder& holder) {
    if (holder.copy != extent.id) return true;
    uint64_t& length = lengths_[{holder.copy, holder.node}];
    // It is remembered, since a later directory may name the extent after that disk was wiped.
    if (length < extent.length) length = std::max(length, on_disk(holder));
    return length >= extent.length;
  });
  return whole >= extent.code.width();
}

std::optional<Stripe> DecodeFullWidth(Code code, const StripeId& id,
                                      std::span<const BytesView> copies) {
  std::vector<Block> blocks;
  BlockSet indices;
  for (const BytesView copy : copies) {
    const std::optional<Block> block = ParseAnyBlock(copy, id);
    if (!block) continue;
    blocks.push_back(*block);
    indices.set(block->index);
  }
  if (indices.count() < code.width()) return std::nullopt;
  return Stripe{id.offset, id.offset + blocks[0].stored.size(), DecodeStripe(code, id, blocks)};
}

}  // namespace harbor::simulate
